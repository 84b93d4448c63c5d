// One line a host, with a square for each of its workers and copies.

import { $, chip, count, fill, heading, html, rate, size, span, sum, table } from "./dom.js";

const hostOf = (worker) => worker.name.split("/")[0];
const square = (kind, title) => html("span", { class: `square ${kind}`, title, role: "img", "aria-label": title });
const key = (kind, text) => span(null, square(kind, text), ` ${text}`);

export function showHosts(status) {
  const hosts = [...new Set([...status.workers.map(hostOf), ...status.shards.flatMap((shard) => shard.copies)])];
  fill($("#hosts"),
    heading("Hosts", span("legend", key("up", "up, or leads"), key("follows", "follows"), key("down", "not ready"))),
    table(["Host", "Workers", "Copies", "Calls/s#", "Open#", "Disk"], hosts.map((host) => row(host, status))));
}

function row(host, status) {
  const workers = status.workers.filter((worker) => hostOf(worker) === host);
  const shards = status.shards.filter((shard) => shard.copies.includes(host) || Object.hasOwn(shard.ailing, host));
  const known = workers.some((worker) => worker.state !== "missing");
  return [
    [span("id", host), status.silent_hosts.includes(host) && span("chip refused", "silent"),
      Object.keys(status.cut_off).some((name) => hostOf({ name }) === host) && span("chip refused", "cut off"),
      Object.keys(status.quarantined).some((name) => hostOf({ name }) === host) && span("chip refused", "quarantined"),
      status.draining.includes(host) && chip("draining")],
    span("squares", workers.map(({ name, state }) => square(state === "missing" ? "down" : "up", `${name}: ${state}`))),
    span("squares", shards.map((shard) => copy(host, shard))),
    known ? rate(sum(workers, (worker) => worker.delivered_per_s)) : "–",
    known ? count(sum(workers, (worker) => worker.queued + worker.generating + worker.held + worker.sending)) : "–",
    disk(host, status),
  ];
}

function copy(host, { shard, leader, ailing, term }) {
  if (Object.hasOwn(ailing, host)) return square("down", `shard ${shard}: ${ailing[host]}`);
  return leader === host ? square("up", `shard ${shard}: leads in term ${term}`) : square("follows", `shard ${shard}: follows`);
}

function disk(host, { disks, crowded }) {
  const level = Object.hasOwn(crowded, host) && crowded[host];
  if (!Object.hasOwn(disks, host)) return level ? chip(level) : "–";
  const { free_bytes: free, size_bytes: whole } = disks[host];
  const used = html("progress", { class: level || null, value: whole - free, max: whole, title: `of ${size(whole)}` });
  return [used, span(level ? "bad" : null, `${size(free)} free`)];
}
