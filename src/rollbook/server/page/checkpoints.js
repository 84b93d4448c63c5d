// The checkpoints, newest first. The list is fetched again only when it may have changed.

import { get, slowly } from "./api.js";
import { $, age, button, chip, count, duration, fill, html, link, moment, note, span, table, tile, unit } from "./dom.js";

const PAGE = 10;
const DOUBTED_SHOWN = 8;
const HEADERS = ["Name", "State", "Age#", "Archive", "Closed#", "Prepare#", "Commit#", "Delivered#", "Held#", "Abandoned#", "Carried#", "Unconfirmed#"];
const UNEXPLAINED = {
  aborted: "The trainer aborted it.",
  preparing: "The workers are reporting.",
  rolling: "The trainer is snapshotting its rollouts one by one.",
};
let checkpoints = [];
let version = null;
let shown = PAGE;
let now = 0; // By the worker's clock, since the browser's may be wrong.
let loaded = false;
let losses = {};
const loadLosses = slowly((answer) => (losses = answer));

// A prune needs no cluster, so only the archive can say what it still has.
const savingOf = ({ name, epoch, saving }) => (saving === "saved" && losses[`${epoch} ${name}`]) || saving;

export async function loadCheckpoints(status) {
  now = status.now;
  if (checkpoints.some(({ saving }) => saving === "saved")) loadLosses("page/losses.json");
  if (version === status.checkpoints_version) return loaded && show();
  const afresh = version === null;
  version = status.checkpoints_version;
  try {
    const fetched = await get(`page/checkpoints.json${afresh ? "?afresh" : ""}`);
    if (version !== status.checkpoints_version) return;
    checkpoints = fetched.reverse();
    loaded = true;
    show();
  } catch (error) {
    [version, loaded] = [null, false];
    tile("#last-checkpoint", "Last checkpoint", "–");
    fill($("#checkpoints .list"), note(error.message));
  }
}

const ageOf = ({ committed_at: at }) => age(at && now - at);

function showLast() {
  const last = checkpoints.find(({ state }) => state === "committed");
  if (!last) return tile("#last-checkpoint", "Last checkpoint", "None");
  const saved = checkpoints.find((each) => savingOf(each) === "saved");
  const behind = saved ? ` The last saved is ${ageOf(saved)} old` : " None is known to be saved";
  tile("#last-checkpoint", `Last checkpoint: ${last.name}`, [ageOf(last), unit("ago")],
    note(last.saving ? [chip(savingOf(last)), saved !== last && behind] : "The cluster has no archive"));
}

function show() {
  showLast();
  const wanted = $("#checkpoints input").value.trim().toLowerCase();
  const found = checkpoints.filter(({ name, state, reason }) => `${name} ${state} ${reason ?? ""}`.toLowerCase().includes(wanted));
  const more = () => {
    shown *= 5;
    show();
  };
  fill($("#checkpoints .list"),
    found.length ? table(HEADERS, found.slice(0, shown).flatMap(rows)) : note(wanted ? "None matches." : "None has been taken yet."));
  fill($("#checkpoints .more"), found.length > shown && note(`The newest ${count(shown)} of ${count(found.length)} `, button("Show more", more)));
}

function rows(checkpoint) {
  const { name, state, epoch, timeline, stall, counts, reason, detail, doubted, rolling, saving } = checkpoint;
  const start = [html("span", { class: "id name", title: `${name}: epoch ${epoch} of timeline ${timeline}` }, name), chip(state)];
  if (state === "committed" || state === "prepared") {
    const times = [rolling ? "rolled" : duration(stall.closed_s), duration(stall.prepare_s), duration(stall.commit_s)];
    const settled = [counts.held, counts.abandoned, counts.carried, counts.unconfirmed].map((calls) => (state === "committed" ? count(calls) : "–"));
    const when = html("span", { title: moment(checkpoint.committed_at) }, ageOf(checkpoint));
    return [[...start, when, saving ? chip(savingOf(checkpoint)) : "–", ...times, count(counts.delivered), ...settled]];
  }
  const why = [
    reason && span("id bad", `${reason} `),
    detail ?? UNEXPLAINED[state],
    doubted.slice(0, DOUBTED_SHOWN).map((rollout) => [" ", link({ rollout }, rollout)]),
  ];
  return [html("tr", {}, start.map((cell) => html("td", {}, cell)), html("td", { colspan: HEADERS.length - start.length, class: "why" }, why))];
}

$("#checkpoints input").addEventListener("input", show);
