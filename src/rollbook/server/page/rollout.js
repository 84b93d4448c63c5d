// A rollout's tree of calls, with the checkpoints cut across it.

import { get } from "./api.js";
import { fate, showCall, training } from "./call.js";
import { $, button, chip, count, duration, fill, heading, html, note, place, rewardIn, several, shortId, span, svg, words } from "./dom.js";
import { layOut } from "./lanes.js";

const ROW_PX = 30;
const LANE_PX = 16;
const LANES_PX = 160;
const PAGE = 2000;
const METADATA_SHOWN = 500;
let tree = null;
let visits = 0;

export async function showRollout(rollout, call) {
  const visit = ++visits;
  if (!rollout && !call) return (tree = null);
  const current = () => visit === visits;
  rollout = (await showCall(rollout, call, current)) ?? rollout;
  if (!current()) return;
  if (!rollout) return fill($("#tree"), heading("No rollout"), note("No rollout was found for this call."));
  if (tree?.rollout !== rollout || (call && !tree.calls.some(({ id }) => id === call))) {
    fill($("#tree"), heading(rollout), note("Loading…"));
    try {
      const fetched = await get(`v1/rollouts/${encodeURIComponent(rollout)}/tree`);
      if (!current()) return;
      tree = fetched;
    } catch (error) {
      tree = null;
      return current() && fill($("#tree"), heading(rollout), html("p", { class: "bad" }, error.message));
    }
    const row = tree.calls.findIndex(({ id }) => id === call);
    draw(row < 0 ? 0 : row - (row % PAGE));
  }
  select(call);
}

function select(call) {
  $("#tree [aria-current]")?.removeAttribute("aria-current");
  const row = call && document.getElementById(call);
  row?.setAttribute("aria-current", "true");
  row?.scrollIntoView({ block: "nearest" });
}

function draw(first) {
  const { rollout, calls, state } = tree;
  const nodes = layOut(calls);
  const cuts = new Map(tree.cuts.map((cut) => [cut.after, cut]));
  const page = nodes.slice(first, first + PAGE);
  const lanes = 1 + Math.max(...page.map((node) => node.lane));
  const lanePx = Math.min(LANE_PX, LANES_PX / lanes);
  const lines = [];
  for (const node of page) {
    const call = calls[node.row];
    Object.assign(node, { x: 14 + node.lane * lanePx, y: (lines.length + 0.5) * ROW_PX });
    lines.push(callLine(call, node));
    if (cuts.has(call.id)) lines.push(cutLine(cuts.get(call.id)));
  }
  const width = 20 + lanes * lanePx;
  const graph = svg("svg", { width, height: lines.length * ROW_PX, "aria-hidden": "true" },
    page.map((node) => edge(nodes[node.from], node, calls[node.row])),
    page.map(({ x, y, row }) => svg("circle", { cx: x, cy: y, r: 4.5, class: calls[row].trained ? "trained" : (calls[row].left_out ?? calls[row].fate) })));
  const head = html("div", { class: "line head" }, ["Depth", "Call", "Fate", "Training", "Took", "Tokens", "First in", ""].map((name) => span(null, name)));
  const drawing = html("div", { class: "tree" }, head, graph, lines);
  drawing.style.setProperty("--lanes", `${width}px`);
  drawing.style.setProperty("--row", `${ROW_PX}px`);

  const fates = Object.entries(Object.groupBy(calls, (call) => call.fate));
  const [reward, metadata] = [rewardIn(tree.metadata), JSON.stringify(tree.metadata)];
  const refresh = () => {
    tree = null;
    showRollout(rollout, $("#tree [aria-current]")?.id);
  };
  $("#tree").replaceChildren();
  fill($("#tree"),
    heading([span("id", rollout), " ", chip(state), reward && ` reward ${reward}`],
      span("flow", html("a", { href: place({ transcript: rollout }) }, "Transcript"),
        html("a", { href: place({ prefix: rollout }) }, "Ids that start with it"), button("Refresh", refresh))),
    origin(tree),
    metadata !== "{}" && html("p", { class: "id soft" }, metadata.slice(0, METADATA_SHOWN), metadata.length > METADATA_SHOWN && "…"),
    note(several(calls.length, "call"), calls.length > 0 && ": ", fates.map(([fate, all]) => `${count(all.length)} ${words(fate)}`).join(", "),
      `. ${count(calls.filter((call) => call.trained).length)} trained on${state === "live" ? " so far" : ""}.`,
      cuts.size > 0 && " The calls above a checkpoint's line arrived before its gate closed, or in a roll before the rollout was cut."),
    first > 0 && note(button(`${count(first)} earlier calls`, () => draw(first - PAGE))),
    html("div", { class: "scrolls" }, drawing),
    first + PAGE < calls.length && note(button(`${count(calls.length - first - PAGE)} later calls`, () => draw(first + PAGE))));
}

export const origin = ({ forked_from: parent }) => parent && note("Forked from ", html("a", { class: "id", href: place(parent) }, parent.rollout));

function edge(parent, { x, y }, call) {
  if (call.parent.link === "unresolved") return svg("path", { d: `M${x} ${y}v-${ROW_PX * 0.6}`, class: "unresolved" });
  if (!parent) return null;
  const top = parent.y ?? 0;
  const d = `M${parent.x ?? x} ${top}Q${x} ${top} ${x} ${Math.min(y, top + ROW_PX / 2)}V${y}`;
  return svg("path", { d });
}

function callLine(call, node) {
  const { link, reason, detail } = call.parent;
  const remarks = [
    link === "unresolved" && span("warn", `unresolved: ${words(detail ?? reason)}`),
    link === "root" && node.row > 0 && "a new root",
    call.failure ? span("bad", `${call.failure.status} ${call.failure.code}`) : call.cause && words(call.cause),
    call.replays > 0 && "replayed",
  ].filter(Boolean);
  return html("a", { class: "line", id: call.id, href: place({ rollout: tree.rollout, call: call.id }) },
    span("soft", node.depth), span("id", shortId(call.id)), span(null, fate(call)), span(null, training(call)),
    span("soft", duration(call.generated_s)), span("soft", call.usage ? count(call.usage.completion_tokens) : "–"),
    span("id", call.first_checkpoint ?? span("soft", "–"), call.kind === "held" && span("chip held", "held")),
    span("soft", remarks.map((remark, at) => [at > 0 && " · ", remark])));
}

function cutLine({ first, last, checkpoints }) {
  return html("div", { class: "cut" }, span("id", checkpoints > 1 ? `${first} to ${last} (${count(checkpoints)} checkpoints)` : first));
}
