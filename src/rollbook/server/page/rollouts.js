// The rollouts whose ids start with some text. They are read a page at a time, and only on request.

import { get } from "./api.js";
import { $, age, button, chip, count, fill, heading, html, link, note, place, rewardIn, several, span, table } from "./dom.js";

const PAGE = 100;
const MOST_REQUESTS = 20; // For one click. A filter that few rollouts pass gives short pages.
const HEADERS = ["Rollout", "State", "Reward#", "Calls#", "Open#", "Failed#", "Idle#", "Last failure"];
const FILTERS = {
  all: {},
  live: { state: "live" },
  "idle over 10 min": { state: "live", idle_over_s: 600 },
  "with a failed call": { failed: true },
  "with a masked reply": { masked: true },
  finished: { state: "finished" },
  cancelled: { state: "cancelled" },
};
let visits = 0;

export function showRollouts(prefix, only) {
  if (!Object.hasOwn(FILTERS, only)) only = "all";
  const visit = ++visits;
  const found = [];
  let cursor = null;

  function show(...end) {
    const filters = Object.keys(FILTERS).map((name) =>
      html("a", { href: place({ prefix, only: name }), "aria-current": name === only ? "true" : null }, name));
    $("#rollouts").replaceChildren(); // An equal button may belong to an earlier visit.
    fill($("#rollouts"), heading(prefix ? ["Rollouts that start with ", span("id", prefix)] : "Rollouts", span("flow", filters)),
      found.length > 0 && table(HEADERS, found.map(row)), note(end));
  }

  async function more() {
    const wanted = found.length + PAGE;
    show("Looking…");
    try {
      for (let asked = 0; asked < MOST_REQUESTS && found.length < wanted; asked++) {
        const query = { ...FILTERS[only], limit: wanted - found.length, ...(prefix && { prefix }), ...(cursor && { cursor }) };
        const page = await get(`v1/rollouts?${new URLSearchParams(query)}`);
        if (visit !== visits) return;
        found.push(...page.rollouts);
        if (!(cursor = page.cursor)) return show(found.length ? `${several(found.length, "rollout")}.` : "None matches.");
      }
      show(`${count(found.length)} so far. `, button("Look for more", more));
    } catch (error) {
      if (visit === visits) show(span("bad", error.message), " ", button("Try again", more));
    }
  }
  more();
}

function row({ rollout, state, metadata, calls, open, failed, idle_s: idle, failure }) {
  return [link({ rollout }, rollout), chip(state), rewardIn(metadata) ?? "–", count(calls), count(open), count(failed),
    state === "live" && !open ? age(idle) : "–", failure ? html("span", { class: "bad", title: failure.message }, `${failure.status} ${failure.code}`) : "–"];
}
