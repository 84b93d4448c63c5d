// A tool loop on an official Node SDK, written as its users write one. Arguments: DIALECT STYLE.

import Anthropic from "@anthropic-ai/sdk";
import { betaTool } from "@anthropic-ai/sdk/helpers/beta/json-schema";
import OpenAI from "openai";

const { ROLLOUT_URL, ROLLOUT_KEY: apiKey, TASK } = process.env;
const [dialect, style] = process.argv.slice(2);
const model = "policy";
const system = "Be brief.";
const schema = { type: "object", properties: { city: { type: "string" }, days: { type: "number" } } };
const weather = ({ city }) => `Sun in ${city}`;
const openai = new OpenAI({ baseURL: `${ROLLOUT_URL}/v1`, apiKey });
const anthropic = new Anthropic({ baseURL: ROLLOUT_URL, apiKey });

const history = dialect === "chat" ? [{ role: "system", content: system }] : [];
let previous;

// Each of these adds a reply and its tools' results to the history, and says whether to ask again.

async function chat() {
  const api = openai.chat.completions;
  const tool = { name: "weather", parameters: schema };
  const fields = { model, messages: history, tools: [{ type: "function", function: tool }] };
  if (style === "runner") {
    const tools = [{ type: "function", function: { ...tool, function: weather, parse: JSON.parse } }];
    const runner = api.runTools({ ...fields, tools, stream: true });
    await runner.done();
    history.splice(0, Infinity, ...runner.messages);
    return false;
  }
  let message = { role: "assistant", content: "", tool_calls: [] };
  if (style === "events") {
    for await (const chunk of await api.create({ ...fields, stream: true })) {
      const delta = chunk.choices[0]?.delta;
      message.content += delta?.content ?? "";
      for (const { index, id, function: piece } of delta?.tool_calls ?? []) {
        message.tool_calls[index] ??= { id, type: "function", function: { name: piece.name, arguments: "" } };
        message.tool_calls[index].function.arguments += piece.arguments ?? "";
      }
    }
  } else if (style === "helper") {
    message = await api.stream(fields).finalMessage();
  } else {
    message = (await api.create(fields)).choices[0].message;
  }
  history.push(message);
  for (const call of message.tool_calls ?? []) {
    history.push({ role: "tool", tool_call_id: call.id, content: weather(JSON.parse(call.function.arguments)) });
  }
  return message.tool_calls?.length;
}

async function responses() {
  const tools = [{ type: "function", name: "weather", parameters: schema }];
  const fields = { model, instructions: system, input: history, tools, store: style === "previous" };
  let output = [];
  if (style === "events") {
    for await (const event of await openai.responses.create({ ...fields, stream: true })) {
      if (event.type === "response.output_item.done") output.push(event.item);
    }
  } else if (style === "helper") {
    ({ output } = await openai.responses.stream(fields).finalResponse());
  } else {
    const response = await openai.responses.create({ ...fields, previous_response_id: previous });
    output = response.output;
    if (style === "previous") previous = response.id;
  }
  if (previous) history.length = 0;
  else history.push(...output);
  const calls = output.filter((item) => item.type === "function_call");
  for (const { call_id, arguments: text } of calls) {
    history.push({ type: "function_call_output", call_id, output: weather(JSON.parse(text)) });
  }
  return calls.length;
}

async function messages() {
  const tools = [{ name: "weather", input_schema: schema }];
  const fields = { model, system, messages: history, tools, max_tokens: 1000 };
  if (style === "runner") {
    const tool = betaTool({ name: "weather", description: "The forecast.", inputSchema: schema, run: weather });
    const runner = anthropic.beta.messages.toolRunner({ ...fields, tools: [tool], stream: true });
    await runner.runUntilDone();
    history.splice(0, Infinity, ...runner.params.messages);
    return false;
  }
  let content = [];
  if (style === "events") {
    for await (const { type, index, content_block, delta } of await anthropic.messages.create({ ...fields, stream: true })) {
      if (type === "content_block_start") content[index] = content_block;
      if (type !== "content_block_delta") continue;
      for (const key of ["text", "thinking", "signature", "partial_json"]) {
        if (key in delta) content[index][key] = (content[index][key] ?? "") + delta[key];
      }
    }
    content = content.map(({ partial_json, ...block }) =>
      partial_json ? { ...block, input: JSON.parse(partial_json) } : block,
    );
  } else if (style === "helper") {
    ({ content } = await anthropic.messages.stream(fields).finalMessage());
  } else {
    ({ content } = await anthropic.messages.create(fields));
  }
  history.push({ role: "assistant", content });
  const results = content
    .filter((block) => block.type === "tool_use")
    .map(({ id, input }) => ({ type: "tool_result", tool_use_id: id, content: weather(input) }));
  if (results.length) history.push({ role: "user", content: results });
  return results.length;
}

const ask = { chat, responses, messages }[dialect];
for (const content of [TASK, "Thanks. Anything else?"]) {
  history.push({ role: "user", content });
  while (await ask());
}
