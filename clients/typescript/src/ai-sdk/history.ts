/**
 * Makes a model's messages of an earlier turn's answer.
 *
 * The parts say what was answered. Where a response had more, such as signatures or a provider's own calls, the SDK's
 * content of it takes their place, but only if it says the same. So what a handler has changed in the parts stays so.
 */

import { createHash } from "node:crypto";

import type { AssistantContent, ModelMessage, ToolCallPart, ToolResultPart } from "ai";

import type { Part, TurnState } from "../turns/browser.js";
import { filesIn, isObject } from "./content.js";
import { type Outcome, modelOutputOf } from "./outcomes.js";
import {
  CUT_SHORT,
  type CallPart,
  FINISH,
  OWN_RESPONSE,
  type ResultPart,
  cutCallsOf,
  isCall,
  resultsByCall,
} from "./parts.js";
import { fileOf, textOf } from "./prompt-parts.js";

type Item = Exclude<AssistantContent, string>[number];
type Output = ToolResultPart["output"];

const CUT: Output = { type: "error-text", value: CUT_SHORT };
const UNSEEN_CALL = "[A call of a tool was cut short, and may have had its effect.]";

/** The parts of one response of the model, and the SDK's content of it if that was stored. */
interface Response {
  parts: Part[];
  own?: Item[];
}

/** The content of a step's response as JSON, or nothing if its parts say all of it. */
export function ownContentOf(messages: readonly ModelMessage[]): Item[] | undefined {
  const items = messages
    .flatMap(({ role, content }) => (role === "assistant" ? (content as Item[]) : []))
    .filter(({ type }) => type !== "tool-approval-request");
  const isPlain = (item: Item) =>
    ["text", "reasoning", "file", "tool-call"].includes(item.type) && !isProvidersOwn(item);
  return items.every(isPlain) ? undefined : JSON.parse(JSON.stringify(items));
}

function isProvidersOwn(item: Item): boolean {
  const { providerOptions, providerExecuted } = item as ToolCallPart;
  return (
    providerExecuted === true ||
    Object.values(providerOptions ?? {}).some((it) => Object.keys(it ?? {}).length)
  );
}

export function answerOf(turn: TurnState): ModelMessage[] {
  const [results, cut] = [resultsByCall(turn.parts), cutCallsOf(turn)];
  const outputs = new Map<CallPart, Output>([...results].map(([call, result]) => [call, outputOf(result)]));
  for (const call of cut.calls) outputs.set(call, CUT);
  const messages = responsesIn(turn.parts).flatMap((response) => messagesOf(turn, response, outputs));
  return cut.hasUnseen ? [...messages, { role: "assistant", content: [textOf(UNSEEN_CALL)] }] : messages;
}

function responsesIn(parts: readonly Part[]): Response[] {
  const responses: Response[] = [];
  let isOver = true;
  for (const part of parts) {
    const last = responses.at(-1);
    if (part.type === OWN_RESPONSE && last && Array.isArray(part.result)) last.own ??= part.result;
    if (
      part.type === FINISH &&
      part.rejected === true &&
      last?.parts.every((it) => !isCall(it) || it.provider_executed)
    )
      last.parts = last.parts.filter(isCall);
    if (["tool_result", OWN_RESPONSE, FINISH].includes(part.type)) {
      isOver = true;
    } else if (part.break === true) {
      // It comes before a response's first text, and so after its reasoning.
      isOver ||= !!last?.parts.some(({ type }) => type === "text");
    } else if (isCall(part) || ["text", "reasoning", "file", "media"].includes(part.type)) {
      if (isOver) responses.push({ parts: [] });
      responses.at(-1)!.parts.push(part);
      isOver = false;
    }
  }
  return responses;
}

/** Models refuse a call without a result, so one that was not made is left out. */
function messagesOf(turn: TurnState, response: Response, outputs: Map<CallPart, Output>): ModelMessage[] {
  const [said, results] = [[] as Item[], [] as ToolResultPart[]];
  const calls = response.parts.filter(isCall);
  const own = ownItemsOf(response);
  for (const item of own ?? itemsOf(response.parts)) {
    if (item.type !== "tool-call") {
      said.push(item.type === "text" ? { ...item, ...textOf(item.text) } : item);
      continue;
    }
    const call = calls.splice(
      calls.findIndex(({ id }) => id === item.toolCallId),
      1,
    )[0]!;
    const output = outputs.get(call);
    // A provider's own call has its result in the SDK's content.
    if (output && own && output !== CUT && call.provider_executed && output.type !== "execution-denied")
      said.push(item);
    else if (
      output &&
      call.provider_executed &&
      output.type !== "execution-denied" &&
      (output === CUT || turn.status !== "completed")
    )
      said.push(textOf(`[The tool ${JSON.stringify(call.name)} was called, and may have had its effect.]`));
    if (!output || call.provider_executed) continue;
    // Some models reuse their ids, and others want 9 characters. A provider that has marked a call may know its id.
    const place = `${turn.id}/${turn.parts.indexOf(call)}`;
    const toolCallId = isProvidersOwn(item)
      ? call.id
      : createHash("sha256").update(place).digest("hex").slice(0, 9);
    // A model may make up a tool, with a name that its provider then refuses.
    const toolName =
      output.type === "error-text" ? call.name.replace(/[^\w-]|^$/g, "_").slice(0, 64) : call.name;
    // A call whose arguments were no JSON has them as text, which models refuse.
    const input = isObject(call.arguments) || call.is_valid === true ? call.arguments : {};
    said.push({ ...item, toolCallId, toolName, input });
    const { providerOptions } = item;
    results.push({
      type: "tool-result",
      toolCallId,
      toolName,
      output,
      ...(providerOptions && { providerOptions }),
    });
  }
  // Providers refuse reasoning that nothing follows.
  while (said.at(-1)?.type === "reasoning") said.pop();
  const messages: ModelMessage[] = said.length ? [{ role: "assistant", content: said }] : [];
  return results.length ? [...messages, { role: "tool", content: results }] : messages;
}

/** Models refuse text of only spaces, so that joins the text before it. */
function itemsOf(parts: readonly Part[]): Item[] {
  const items: Item[] = [];
  for (const part of parts) {
    const { type, text, url, mediaType } = part;
    if (isCall(part))
      items.push({ type: "tool-call", toolCallId: part.id, toolName: part.name, input: null });
    else if (type === "reasoning" && text) items.push({ type, text: text.toWellFormed() });
    else if (type === "text" && text?.trim()) items.push(textOf(text));
    else if (type === "text") {
      const before = items.findLast((it) => it.type === "text");
      if (before) before.text += text ?? "";
    } else if (typeof url === "string" && typeof mediaType === "string")
      items.push(fileOf({ type: "file", url, mediaType }));
    else items.push(...filesIn(part).map(fileOf));
  }
  return items;
}

/** The SDK's content, after any text that the handler has put in front. Gives nothing if the parts say otherwise. */
function ownItemsOf({ parts, own }: Response): Item[] | undefined {
  if (!own) return undefined;
  const joined = (all: readonly { type: string; text?: string }[], type: string) =>
    all.flatMap((it) => (it.type === type ? [it.text ?? type] : [])).join("");
  const [text, ownText] = [joined(parts, "text"), joined(own, "text")];
  const ownIds = own.flatMap((it) => (it.type === "tool-call" ? [it.toolCallId] : []));
  const isSame =
    text.endsWith(ownText) &&
    ["reasoning", "file"].every((type) => joined(parts, type) === joined(own, type)) &&
    `${parts.filter(isCall).map(({ id }) => id)}` === `${ownIds}`;
  if (!isSame) return undefined;
  const before = text.slice(0, text.length - ownText.length);
  return before.trim() ? [textOf(before), ...own] : own;
}

function outputOf({ state, result = null }: ResultPart): Output {
  // Another handler's parts may have a `state` of their own.
  if (state && isObject(result) && isObject(result.forModel))
    return modelOutputOf(result as unknown as Outcome);
  return { type: "text", value: typeof result === "string" ? result : JSON.stringify(result) };
}
