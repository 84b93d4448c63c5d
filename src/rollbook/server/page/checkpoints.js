// The checkpoints, newest first. The list is fetched again only when it may have changed.

import { get } from "./api.js";
import { $, button, chip, count, duration, fill, html, link, note, span, table } from "./dom.js";

const PAGE = 10;
const DOUBTED_SHOWN = 8;
const HEADERS = ["Name", "State", "Closed#", "Prepare#", "Commit#", "Delivered#", "Held#", "Abandoned#", "Carried#", "Unconfirmed#"];
const UNEXPLAINED = {
  aborted: "The trainer aborted it.",
  preparing: "The workers are reporting.",
  rolling: "The trainer is snapshotting its rollouts one by one.",
};
let checkpoints = [];
let version = null;
let shown = PAGE;

export async function loadCheckpoints(status) {
  if (version === status.checkpoints_version) return;
  const afresh = version === null;
  version = status.checkpoints_version;
  try {
    const fetched = await get(`page/checkpoints.json${afresh ? "?afresh" : ""}`);
    if (version !== status.checkpoints_version) return;
    checkpoints = fetched.reverse();
    show();
  } catch (error) {
    version = null;
    fill($("#checkpoints .list"), note(error.message));
  }
}

function show() {
  const wanted = $("#checkpoints input").value.trim().toLowerCase();
  const found = checkpoints.filter(({ name, state, reason }) => `${name} ${state} ${reason ?? ""}`.toLowerCase().includes(wanted));
  const more = () => {
    shown *= 5;
    show();
  };
  fill($("#checkpoints .list"),
    found.length ? table(HEADERS, found.slice(0, shown).flatMap(rows)) : note(wanted ? "None matches." : "None has been taken yet."),
    found.length > shown && note(`The newest ${count(shown)} of ${count(found.length)} `, button("Show more", more)));
}

function rows({ name, state, epoch, timeline, stall, counts, reason, detail, doubted, rolling }) {
  const start = [html("span", { class: "id name", title: `${name}: epoch ${epoch} of timeline ${timeline}` }, name), chip(state)];
  if (state === "committed" || state === "prepared") {
    const times = [rolling ? "rolled" : duration(stall.closed_s), duration(stall.prepare_s), duration(stall.commit_s)];
    const settled = [counts.held, counts.abandoned, counts.carried, counts.unconfirmed].map((calls) => (state === "committed" ? count(calls) : "–"));
    return [[...start, ...times, count(counts.delivered), ...settled]];
  }
  const why = [
    reason && span("id bad", `${reason} `),
    detail ?? UNEXPLAINED[state],
    doubted.slice(0, DOUBTED_SHOWN).map((rollout) => [" ", link({ rollout }, rollout)]),
  ];
  return [html("tr", {}, start.map((cell) => html("td", {}, cell)), html("td", { colspan: 8, class: "why" }, why))];
}

$("#checkpoints input").addEventListener("input", show);
