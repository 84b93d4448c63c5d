// Signing in, polling, and choosing what to show.

import { get, signIn, signOut, signedIn } from "./api.js";
import { loadCheckpoints } from "./checkpoints.js";
import { $, fill, place } from "./dom.js";
import { showEngines } from "./engines.js";
import { showOverview, showSilence, showVerdict } from "./overview.js";
import { loadRewards } from "./rewards.js";
import { showRollout } from "./rollout.js";
import { showRollouts } from "./rollouts.js";
import { showTranscript } from "./transcript.js";

const POLL_MS = 1000;
const CALL_ID = /^(chatcmpl-|cmpl-|resp_|msg_)[0-9a-f]{16}-/;
let answeredAt = null;
let polling = false;

async function poll() {
  if (polling || document.hidden || !signedIn()) return;
  polling = true;
  try {
    const status = await get("page/status.json");
    answeredAt = new Date();
    showVerdict(status);
    showOverview(status);
    showEngines(status);
    if ($("#overview").hidden) return;
    loadCheckpoints(status);
    loadRewards();
  } catch (error) {
    if (error.status === 401) refuse();
    else showSilence(error, answeredAt);
  } finally {
    polling = false;
  }
}

function refuse() {
  signOut();
  route();
  fill($("#refusal"), "That is not this cluster's token.");
}

function route() {
  const { rollout, call, transcript, prefix, only } = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  $("#sign-in").hidden = signedIn();
  for (const part of ["main", "#search", "#sign-out"]) $(part).hidden = !signedIn();
  const wanted = { rollout: rollout || call, transcript, rollouts: prefix !== undefined, overview: true };
  const view = Object.keys(wanted).find((name) => wanted[name]);
  for (const name of Object.keys(wanted)) $(`#${name}`).hidden = name !== view;
  if (!signedIn()) return $("#sign-in input").focus();
  showRollout(rollout, call);
  if (view === "transcript") showTranscript(transcript);
  if (view === "rollouts") showRollouts(prefix, only);
  poll();
}

function onSubmit(form, take) {
  $(form).addEventListener("submit", (event) => {
    event.preventDefault();
    const text = $(`${form} input`).value.trim();
    $(form).reset();
    take(text);
  });
}

onSubmit("#sign-in", (token) => {
  if (!/^[ -~]+$/.test(token)) return refuse(); // No header could carry it.
  signIn(token);
  route();
});
onSubmit("#search", async (id) => {
  if (CALL_ID.test(id)) return (location.hash = place({ call: id }));
  const found = await get(`v1/rollouts/${encodeURIComponent(id)}/tree`).catch((error) => error);
  location.hash = place(found.status === 404 ? { prefix: id } : { rollout: id });
});
$("#sign-out").addEventListener("click", () => {
  signOut();
  location.reload();
});
addEventListener("hashchange", route);
document.addEventListener("visibilitychange", poll);
setInterval(poll, POLL_MS);
route();
