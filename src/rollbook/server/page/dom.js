// Every element is built here. A string only ever becomes a text node or an attribute's value, and the
// Content-Security-Policy makes the browser refuse to parse one as markup.

export const $ = (selector) => document.querySelector(selector);

const nodes = (children) => children.flat(Infinity).filter((child) => child || child === 0);

function build(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else if (value != null) element.setAttribute(name, value);
  }
  for (const child of nodes(children)) element.append(child);
  return element;
}

export const html = (tag, attributes, ...children) => build(document.createElement(tag), attributes, children);
export const svg = (tag, attributes, ...children) =>
  build(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// Content that has not changed is left alone, so that a selection in it survives the next poll.
export function fill(element, ...children) {
  const fresh = build(element.cloneNode(), {}, children);
  if (fresh.isEqualNode(element)) return;
  const left = element.querySelector(".scrolls")?.scrollLeft;
  element.replaceChildren(...fresh.childNodes);
  if (left) element.querySelector(".scrolls")?.scrollTo({ left });
}

export const span = (kind, ...children) => html("span", { class: kind }, children);
export const note = (...children) => html("p", { class: "soft" }, children);
export const button = (label, click) => html("button", { click }, label);
export const heading = (title, ...aside) => html("div", { class: "heading" }, html("h2", {}, title), aside);
export const words = (code) => code.replaceAll("_", " ");
export const chip = (state) => span(`chip ${state}`, words(state));
export const unit = (text) => html("small", {}, ` ${text}`);

export function tile(where, title, figure, ...rest) {
  fill($(where), html("h2", {}, title), html("p", { class: "figure" }, figure), rest);
}

// A header that ends in "#" marks a column of numbers.
export function table(headers, rows) {
  const kind = (column) => (headers[column].endsWith("#") ? "number" : null);
  const cells = (row) => html("tr", {}, row.map((cell, at) => html("td", { class: kind(at) }, cell)));
  const head = headers.map((name, at) => html("th", { class: kind(at) }, name.replace("#", "")));
  return html("div", { class: "scrolls" }, html("table", {},
    html("thead", {}, html("tr", {}, head)),
    html("tbody", {}, rows.map((row) => (Array.isArray(row) ? cells(row) : row)))));
}

export const place = (where) => `#${new URLSearchParams(where)}`;
export const link = (where, text) => html("a", { href: place(where), class: "id" }, text);
export const shortId = (call) => `${call.replace(/^[a-z]+[-_]/, "").slice(0, 8)}`;

export const count = (number) => Math.round(number).toLocaleString("en");
export const several = (number, one, many = `${one}s`) => `${count(number)} ${number === 1 ? one : many}`;
export const rate = (number) => (number && number < 10 ? number.toFixed(1) : count(number));
export const sum = (items, of) => items.reduce((total, item) => total + of(item), 0);

export function duration(seconds) {
  if (seconds == null) return "–";
  if (seconds < 0.9995) return `${Math.round(seconds * 1000)} ms`;
  if (seconds < 100) return `${seconds.toFixed(1)} s`;
  if (seconds < 6000) return `${Math.round(seconds / 60)} min`;
  return seconds < 172800 ? `${(seconds / 3600).toFixed(1)} h` : `${(seconds / 86400).toFixed(1)} days`;
}

export const age = (seconds) => (seconds == null ? "–" : duration(Math.max(1, Math.ceil(seconds))).replace(".0 s", " s"));
export const moment = (seconds) => (seconds == null ? "–" : new Date(seconds * 1000).toLocaleString());
export const score = (number) => String(Number(number.toPrecision(3)));

export function rewardIn(metadata) {
  return ["number", "boolean"].includes(typeof metadata?.reward) ? score(Number(metadata.reward)) : null;
}

export function size(bytes) {
  const power = Math.min(4, Math.floor(Math.log2(bytes || 1) / 10));
  const scaled = bytes / 1024 ** power;
  return `${scaled.toFixed(power && scaled < 10 ? 1 : 0)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}
