// The rewards of the rollouts that ended last.

import { slowly } from "./api.js";
import { plot } from "./charts.js";
import { $, count, fill, heading, html, link, note, score, several, span, sum, svg, tile, unit } from "./dom.js";

const BARS = 21;
const NAMED = 4;
const load = slowly(show);

export const loadRewards = () => load("page/rewards.json");

function show({ endings, unanswered }) {
  const rewarded = endings.filter(({ reward }) => reward !== null).sort((a, b) => a.reward - b.reward);
  const states = Object.entries(Object.groupBy(endings, ({ state }) => state)).sort().map(([state, all]) => `${count(all.length)} ${state}`);
  const title = heading("Rewards", states.length > 0 && span("soft", `of recent endings: ${states.join(", ")}`));
  const silent = unanswered > 0 && html("p", { class: "warn" }, `${several(unanswered, "shard")} did not answer.`);
  if (!rewarded.length) {
    tile("#reward", "Reward", "–");
    return fill($("#rewards"), title, silent,
      note("None to show. A reward is the number named ", span("id", "reward"), " in the metadata of a finish, until its rollout is deleted."));
  }
  const mean = sum(rewarded, ({ reward }) => reward / rewarded.length);
  tile("#reward", "Reward", [score(mean), unit("mean")], note(`of ${several(rewarded.length, "recent ending")}`));
  fill($("#rewards"), title, silent, histogram(rewarded.map(({ reward }) => reward)),
    named("Lowest", rewarded), named("Highest", rewarded.toReversed()));
}

function histogram(rising) {
  const [low, high] = [rising[0], rising.at(-1)];
  const bars = Array(BARS).fill(0);
  for (const reward of rising) bars[Math.round((BARS - 1) * (high > low ? (reward - low) / (high - low) : 0.5))]++;
  const shapes = (top) => bars.map((height, at) => svg("rect", { class: "delivered", x: at + 0.05, y: top - height, width: 0.9, height }));
  return plot("Rollouts by reward", BARS, Math.max(...bars), shapes, [low, low / 2 + high / 2, high].map(score));
}

const named = (label, endings) => html("div", { class: "flow" }, span("soft", label),
  endings.slice(0, NAMED).map(({ rollout, reward }) => span(null, link({ rollout }, rollout), ` ${score(reward)}`)));
