// A rollout's messages, one call after another.

import { lines } from "./api.js";
import { conversation, facts, fate, message, training } from "./call.js";
import { $, button, count, fill, heading, html, link, note, place, shortId, span } from "./dom.js";
import { origin } from "./rollout.js";

const PAGE = 200;
let visits = 0;

export async function showTranscript(rollout) {
  const visit = ++visits;
  const title = () => heading(["Transcript of ", span("id", rollout)], html("a", { href: place({ rollout }) }, "Tree"));
  const show = (...children) => visit === visits && fill($("#transcript"), title(), children);
  show(note("Loading…"));
  try {
    const calls = await lines(`v1/rollouts/${encodeURIComponent(rollout)}/transcript`);
    const draw = (shown) => show(origin(calls.last), calls.slice(0, shown).map((call, at) => turn(rollout, call, calls[at - 1])),
      calls.length > shown && note(button(`${count(calls.length - shown)} later calls`, () => draw(shown + PAGE))),
      !calls.length && note("It has no call in this timeline."));
    draw(PAGE);
  } catch (error) {
    show(html("p", { class: "bad" }, error.message));
  }
}

function turn(rollout, call, above) {
  const { id: parent, link: kind } = call.parent;
  const from = above && parent !== above.id && (parent ? `goes on from ${shortId(parent)}` : kind === "root" ? "a new root" : "unresolved");
  return html("article", { class: call.trained ? "trained" : null },
    html("div", { class: "flow" }, link({ rollout, call: call.id }, shortId(call.id)), fate(call), training(call), from && span("soft", from)),
    facts(call), conversation(call.request?.messages ?? []), call.reply && message(call.reply));
}
