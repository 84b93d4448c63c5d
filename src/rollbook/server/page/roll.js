// The rolling checkpoint that is open: how far it has got, and for whom it waits.

import { lines } from "./api.js";
import { $, button, chip, count, duration, fill, heading, html, link, note, several, span } from "./dom.js";

const NAMES_SHOWN = 60;
const LISTED_UNASKED = 1000; // A longer list is read only on request, since it comes whole.
let uncut = null;
let listing = false;

export function showRoll(roll) {
  $("#roll").hidden = !roll;
  if (uncut?.epoch !== roll?.epoch) uncut = null;
  if (!roll) return;
  const title = heading(["Rolling checkpoint ", span("id", roll.name)],
    roll.ends_in_s !== null && span("soft", `Refused in ${duration(Math.max(0, roll.ends_in_s))}, unless committed`));
  if (!roll.progress) return fill($("#roll"), title, note("A shard does not answer, so its progress is unknown."));
  const { cut, ended, held, lapses, uncut: left } = roll.progress;
  if (left <= LISTED_UNASKED) list(roll);
  fill($("#roll"), title,
    html("progress", { value: cut + ended, max: cut + ended + left || 1, "aria-label": "Rollouts that are done" }),
    note(`${count(cut)} cut · ${count(ended)} ended · ${count(left)} uncut, of which ${count(held)} held`,
      lapses > 0 && ` · ${several(lapses, "hold")} ended with no cut`),
    uncut && names(uncut.rollouts),
    left > LISTED_UNASKED && note(button("List the uncut rollouts", () => list(roll))));
}

function names(rollouts) {
  const more = rollouts.length - NAMES_SHOWN;
  const shown = rollouts.slice(0, NAMES_SHOWN).map(({ rollout, held }) => span(null, link({ rollout }, rollout), held && chip("held")));
  return [html("div", { class: "flow" }, shown), more > 0 && note(`And ${count(more)} more, which rollbook checkpoint uncut lists.`)];
}

// The next poll shows the answer. A failure leaves the last one, and the verdict says what is wrong.
async function list({ name, epoch }) {
  if (listing) return;
  listing = true;
  const rollouts = await lines(`v1/checkpoints/${encodeURIComponent(name)}/uncut?epoch=${epoch}`).catch(() => null);
  if (rollouts) uncut = { epoch, rollouts: rollouts.sort((a, b) => b.held - a.held) };
  listing = false;
}
