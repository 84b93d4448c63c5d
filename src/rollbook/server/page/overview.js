// The run at a glance.

import { showCharts } from "./charts.js";
import { $, age, count, duration, fill, heading, html, link, note, rate, several, shortId, span, sum, table, tile, unit } from "./dom.js";
import { showHosts } from "./hosts.js";
import { showRoll } from "./roll.js";

const PROBLEMS_SHOWN = 6;
const DOUBTS_SHOWN = 20;
const PHASES = ["queued", "generating", "held", "sending"];

export function showVerdict(status) {
  const { problems, warnings, workers, shards } = status;
  const troubles = [...problems, ...warnings];
  const versions = Object.entries(status.model_versions).map(([model, version]) => (model === "default" ? version : `${model}: ${version}`));
  const weights = ` · weights ${versions.join(", ") || "not named"}`;
  fill($("#run"), `cluster ${status.cluster} · timeline ${status.timeline} · epoch ${status.epoch}`, weights);
  if (!troubles.length) {
    const all = `${several(workers.length, "worker")}, ${several(shards.length, "shard")} and ${several(status.engines.length, "model server")}`;
    return verdict("well", "All is well", span("soft", `${all} are sound. No call is in doubt.`));
  }
  const more = troubles.length - PROBLEMS_SHOWN;
  const items = [...troubles.slice(0, PROBLEMS_SHOWN), more > 0 && `and ${count(more)} more, shown below`];
  const list = html("ul", {}, items.map((text) => text && html("li", {}, text)));
  if (problems.length) verdict("ill", several(problems.length, "problem"), list);
  else verdict("wary", several(warnings.length, "warning"), list);
}

export function showSilence(error, answeredAt) {
  const since = answeredAt && ` The figures below are from ${answeredAt.toLocaleTimeString()}.`;
  verdict("stale", "No news", span(null, error.message, since));
}

function verdict(state, title, detail) {
  $("main").className = state;
  document.title = `${title} · rollbook`;
  fill($("#verdict"), html("strong", {}, title), detail);
}

export function showOverview(status) {
  const { traffic, workers } = status;
  const { p50, p90, p99 } = traffic.latency_s;
  const phases = PHASES.map((phase) => [phase, sum(workers, (worker) => worker[phase])]);
  showGate(status);
  showRoll(status.roll);
  tile("#rate", "Delivered", [rate(traffic.delivered_per_s), unit("calls/s")],
    note(`${rate(traffic.undelivered_per_s)}/s ended undelivered`));
  tile("#tokens", "Generated", [rate(traffic.tokens_per_s), unit("tokens/s")],
    note(traffic.delivered_per_s ? `${count(traffic.tokens_per_s / traffic.delivered_per_s)} in a delivered reply` : "No reply in the last 10 s"));
  showLive(status);
  tile("#latency", "Latency, last minute", [duration(p50), unit("median")],
    note(`p90 ${duration(p90)} · p99 ${duration(p99)}`));
  tile("#open-calls", "Open calls", count(sum(phases, ([, calls]) => calls)),
    note(phases.map(([phase, calls]) => [span("number", count(calls)), span(null, ` ${phase}`)])));
  showCharts(traffic.history);
  showDoubts(status.in_doubt.filter((doubt) => doubt.refuses));
  showLinks(status.unresolved);
  showHosts(status);
  const recent = status.recent_rollouts.map((rollout) => link({ rollout }, rollout));
  fill($("#recent"), heading("Rollouts", span("soft", "a few with recent calls · ", html("a", { href: "#prefix=" }, "list all"))),
    recent.length ? html("div", { class: "flow" }, recent) : note("No call has come yet."));
}

function showLive({ shards }) {
  const known = shards.filter((shard) => shard.live !== null);
  const silent = shards.length - known.length;
  tile("#live", "Live rollouts", known.length ? count(sum(known, (shard) => shard.live)) : "–",
    note(silent ? `and those of ${several(silent, "shard")} with no leader` : html("a", { href: "#prefix=&only=live" }, "List them")));
}

function showGate({ pause, gate }) {
  $("#gate").classList.toggle("paused", Boolean(pause));
  if (!pause) return tile("#gate", "Gate", span("good", "Open"), note(`for ${age(gate.age_s)}`));
  const title = `Gate: ${pause.name} is ${pause.state}`;
  if (gate.reopens_in_s === null) return tile("#gate", title, "Open", note("The checkpoint is being decided."));
  const left = Math.max(0, gate.reopens_in_s);
  tile("#gate", title, ["Closed", unit(`for ${Math.floor(gate.age_s)} s`)],
    note(`Refused in ${Math.ceil(left)} s, unless committed`),
    html("progress", { value: left, max: left + gate.age_s, "aria-label": "Time left in the pause" }));
}

function showDoubts(doubts) {
  $("#doubts").hidden = !doubts.length;
  const more = doubts.length - DOUBTS_SHOWN;
  fill($("#doubts"), heading(`${several(doubts.length, "call")} in doubt`),
    note("Checkpoints are refused until each is settled. Ack those that reached their clients and abandon the rest, or prepare with on_doubt=keep."),
    table(["Rollout", "Call"], doubts.slice(0, DOUBTS_SHOWN).map(({ rollout, call }) =>
      [link({ rollout }, rollout), link({ rollout, call }, call)])),
    more > 0 && note(`And ${count(more)} more, which rollbook status --json lists.`));
}

function showLinks(unresolved) {
  const rows = unresolved.map(({ reason, detail, calls, example }) =>
    [span("id", reason), span("id", detail ?? "–"), count(calls), link({ call: example }, shortId(example))]);
  fill($("#links"), heading("Unresolved links", span("soft", "since each worker joined")),
    rows.length ? table(["Reason", "Detail", "Calls#", "Example"], rows) : note("Every call is a root or has a verified parent."));
}
