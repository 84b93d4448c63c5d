// One line a model server, those that are not well first.

import { $, chip, duration, fill, heading, note, several, span, table } from "./dom.js";

const WELL_SHOWN = 8;

export function showEngines({ engines }) {
  const well = engines.filter(({ state }) => state === "ok");
  const shown = [...engines.filter(({ state }) => state !== "ok"), ...well.slice(0, WELL_SHOWN)];
  const more = engines.length - shown.length;
  fill($("#engines"), heading("Model servers", span("soft", `${well.length} of ${engines.length} ok`)),
    table(["Server", "State", "For#"], shown.map(({ url, model, state, for_s }) =>
      [span("id", model === "default" ? url : `${model} · ${url}`), chip(state), for_s ? duration(Math.ceil(for_s)).replace(".0 s", " s") : "–"])),
    more > 0 && note(`And ${several(more, "other that is", "others that are")} ok.`));
}
