// One line a model server, those that are not well first.

import { $, age, chip, count, fill, heading, html, note, several, span, table } from "./dom.js";

const WELL_SHOWN = 8;

export function showEngines({ engines }) {
  const well = engines.filter(({ state }) => state === "ok");
  if (well.length > WELL_SHOWN) well.sort((a, b) => b.calls - a.calls);
  const shown = [...engines.filter(({ state }) => state !== "ok"), ...well.slice(0, WELL_SHOWN)];
  const more = engines.length - shown.length;
  fill($("#engines"), heading("Model servers", span("soft", `${well.length} of ${engines.length} ok`)),
    table(["Server", "State", "For#", "Open calls#"], shown.map(({ url, model, state, for_s, calls, ranks }) =>
      [span("id", model === "default" ? url : `${model} · ${url}`), chip(state), for_s ? age(for_s) : "–",
        html("span", { title: ranks?.length ? `By rank: ${ranks.join(", ")}` : null }, calls == null ? "–" : count(calls))])),
    more > 0 && note(`And ${several(more, "other that is", "others that are")} ok, and no busier.`));
}
