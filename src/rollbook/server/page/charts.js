// Calls and tokens a second. The shortest history comes with the status, and a longer one only if it is chosen.

import { slowly } from "./api.js";
import { $, count, fill, heading, html, span, svg } from "./dom.js";

const STEPS = 300;
const choice = $("#charts select");
const loadLonger = slowly(draw);
let shortest = null;

export function showCharts(history) {
  shortest = history;
  loadLonger(choice.selectedIndex ? `page/history.json?span_s=${choice.value}` : null);
  if (!choice.selectedIndex) draw(history);
}

function draw(history) {
  const rates = (counts) => counts.map((each) => each / (choice.value / STEPS));
  const total = history.delivered.map((calls, age) => calls + history.undelivered[age]);
  chart("#chart", "Calls a second", { undelivered: rates(total), delivered: rates(history.delivered) },
    span("legend", span("key delivered", "delivered"), span("key undelivered", "undelivered")));
  chart("#token-chart", "Tokens a second", { delivered: rates(history.tokens) });
}

function chart(where, title, series, legend) {
  const whole = choice.selectedOptions[0].text;
  const ticks = [`${whole} ago`, ...[4, 3, 2, 1].map((fifths) => (parseInt(whole) * fifths) / 5), "now"];
  const areas = (top) => Object.entries(series).map(([kind, values]) =>
    svg("path", { class: kind, d: `M${STEPS} ${top}${values.map((value) => `V${top - value}h-1`).join("")}V${top}Z` }));
  fill($(where), heading(title, legend), plot(title, STEPS, Math.max(...Object.values(series).flat()), areas, ticks));
}

// `shapes` is given the value at the top, which is a round number that `most` does not pass.
export function plot(label, width, most, shapes, ticks) {
  const half = Math.max(most, 4) / 2;
  const step = 10 ** Math.floor(Math.log10(half));
  const top = Math.ceil(half / step) * 2 * step;
  return html("div", { class: "plot" },
    html("div", { class: "y soft" }, [top, top / 2, 0].map((value) => span(null, count(value)))),
    svg("svg", { viewBox: `0 0 ${width} ${top}`, preserveAspectRatio: "none", role: "img", "aria-label": label },
      svg("path", { class: "grid", d: [0, top / 2, top].map((y) => `M0 ${y}h${width}`).join("") }), shapes(top)),
    html("div", { class: "x soft" }, ticks.map((text) => span(null, text))));
}

choice.addEventListener("change", () => showCharts(shortest));
