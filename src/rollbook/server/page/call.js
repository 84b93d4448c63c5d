// One call: what became of it, who saw what, and its messages.

import { get } from "./api.js";
import { $, button, chip, count, duration, fill, heading, html, moment, note, span, words } from "./dom.js";

const CHARACTERS_SHOWN = 4000;
const MESSAGES_SHOWN = 50;
const MEANINGS = {
  acked: "The trainer named this reply as one that the agent used.",
  quoted: "A later request goes on from this reply.",
  marked: "A later request has the id of this reply's last tool call.",
  echoed: "A later request has all of this reply's text or token ids.",
  socket: "It was stored before proofs were required.",
  superseded: "Nothing proves that the agent used this reply, and it used another to an equal request.",
  unproven: "Nothing proves that the agent used this reply.",
  not_trained: "Its model or its rollout is not trained.",
  unrecorded: "It lacks a sampling mask or top logprobs that the cluster records.",
};

// Returns the call's rollout, if it was found.
export async function showCall(rollout, call, current) {
  const show = (...children) => {
    if (!current()) return;
    $("#call").replaceChildren(); // Equal buttons may stand for other text.
    fill($("#call"), children);
  };
  if (!call) return show(heading("Call"), note("Choose a call to see its messages and what became of it."));
  try {
    const query = new URLSearchParams({ include: "messages", ...(rollout && { rollout }) });
    const found = await get(`v1/calls/${encodeURIComponent(call)}?${query}`);
    show(heading(["Call ", fate(found), " ", training(found)]), html("p", { class: "id" }, found.id), facts(found), story(found), messages(found));
    return found.rollout;
  } catch (error) {
    show(heading("Call"), html("p", { class: "bad" }, error.message));
  }
}

// Green is kept for what is trained on, since a delivered reply may be left out.
export const fate = (call) => (call.fate === "delivered" ? span("chip", "delivered") : chip(call.fate));

export function training({ fate, trained, proof, left_out: reason }) {
  if (fate !== "delivered" || !(trained || reason)) return null;
  const [kind, text] = trained ? ["trained", `trained: ${proof}`] : [reason, words(reason)];
  return html("span", { class: `chip ${kind}`, title: MEANINGS[reason ?? proof] }, text);
}

export function facts({ arrived_at: arrived, started_at: started, generated_s: took, engine, usage, failure }) {
  const known = [
    arrived && `Arrived ${moment(arrived)}`,
    arrived && started && `waited ${duration(Math.max(0, started - arrived))}`,
    took != null && `at the model for ${duration(took)}`,
    usage && `${count(usage.prompt_tokens)} tokens in, ${count(usage.completion_tokens)} out`,
    engine,
  ].filter(Boolean);
  return [
    known.length > 0 && note(known.join(" · ")),
    failure && html("p", { class: "bad" }, visible(`${failure.status} ${failure.code}: ${failure.message}`)),
  ];
}

function story({ summary, sightings, lineage, checkpoint }) {
  return [
    html("p", {}, summary, " ", lineage),
    checkpoint && html("p", {}, checkpoint.why),
    html("ol", {}, sightings.map(({ worker, text }) => html("li", {}, span("id", worker ?? "–"), span(null, text)))),
  ];
}

function messages({ request, reply, parent }) {
  if (!request) return note("No messages: they are stored along with the reply, and this timeline has none for this call.");
  const { messages: sent = [], ...settings } = request;
  return [
    html("h3", {}, parent.link === "verified" ? "Request, after its parent's reply" : "Request"),
    conversation(sent),
    Object.keys(settings).length > 0 && reveal("Show tools and settings", () => message({ role: "settings", content: settings })),
    reply && [html("h3", {}, "Reply"), message(reply)],
  ];
}

export function conversation(sent) {
  const earlier = sent.slice(0, -MESSAGES_SHOWN);
  return [
    earlier.length > 0 && reveal(`Show ${count(earlier.length)} earlier messages`, () => earlier.map(message)),
    sent.slice(-MESSAGES_SHOWN).map(message),
  ];
}

export function message({ role, content, tool_calls: toolCalls, ...rest }) {
  const parts = Array.isArray(content) ? content.map((part) => (part?.type === "text" ? part.text : part)) : [content];
  const extras = Object.entries(rest).filter(([, value]) => value !== null && value.length !== 0);
  return html("div", { class: "message" },
    html("h4", {}, asText(role)),
    extras.map(([name, value]) => [span("soft", name), text(value)]),
    parts.map((part) => part != null && part !== "" && text(part)),
    Array.isArray(toolCalls) && toolCalls.map((each) =>
      [span("soft", `calls ${asText(each?.function?.name ?? "a tool")}`), text(each?.function?.arguments ?? each)]));
}

const asText = (value) => (typeof value === "string" ? value : (JSON.stringify(value, null, 2) ?? ""));

// Characters that hide or reorder text are spelled out.
const visible = (string) =>
  string.replace(/[\0-\x08\x0b\x0c\x0e-\x1f\x7f-\x9f\u202a-\u202e\u2066-\u2069]/g,
    (character) => `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`);

function text(value) {
  const whole = asText(value);
  const more = whole.length - CHARACTERS_SHOWN;
  return html("pre", {}, visible(whole.slice(0, CHARACTERS_SHOWN)),
    more > 0 && reveal(`Show ${count(more)} more characters`, () => visible(whole.slice(CHARACTERS_SHOWN))));
}

const reveal = (label, content) => button(label, (event) => event.target.replaceWith(span(null, content())));
