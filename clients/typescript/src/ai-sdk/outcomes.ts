/** What has become of a call, in the form in which a step stores it. */

import { isDeepStrictEqual } from "node:util";
import { deserialize, serialize } from "node:v8";

import type { JSONValue, Tool, ToolResultPart } from "ai";

import { revived, storable } from "./files.js";
import type { ResultPart } from "./parts.js";

/** What fits in a step, with room for its name. */
const MAX_OUTCOME_BYTES = 1_040_000;
const ERRORS = [EvalError, RangeError, ReferenceError, SyntaxError, TypeError, URIError];

export interface Outcome {
  forModel: ToolResultPart["output"];
  /** What the tool has returned, if its `toModelOutput` has made something else of that. */
  output?: unknown;
  /** Marks an output or an error that `replay` cannot give as it was, such as an instance of a class. */
  isInexact?: true;
  /** The output in V8's form and base64, if it has dates, maps or the like, which JSON would change. */
  exact?: string;
  /** The `Error` that the tool has thrown, with the built-in class that it is of. */
  error?: { name: string; message: string; base?: string; fields?: Record<string, JSONValue> };
}

export async function success(
  tool: Pick<Tool, "toModelOutput"> | undefined,
  toolCallId: string,
  input: unknown,
  output: unknown,
): Promise<Outcome> {
  const made = await tool?.toModelOutput?.({ toolCallId, input, output });
  if (!made && typeof output === "string")
    return { forModel: { type: "text", value: output.toWellFormed() } };
  if (!made) return withExact({ forModel: { type: "json", value: jsonOf(output) } }, output);
  const forModel = made.type === "content" ? { ...made, value: made.value.map(storable) } : made;
  const whole = orNothing(() => ({ forModel, output: jsonOf(output) }));
  return withExact(whole && fits(whole) ? whole : { forModel, output: null }, output);
}

export function failure(error: unknown): Outcome {
  const text = typeof error === "string" || error instanceof Error ? String(error) : JSON.stringify(error);
  return {
    forModel: { type: "error-text", value: (text ?? "unknown error").toWellFormed() },
    ...(error instanceof Error && { error: storedError(error) }),
    ...(typeof error !== "string" && { isInexact: true }),
  };
}

/** Of its own fields only `code` and the numbers and flags are kept. Others may have a request with its keys. */
function storedError(error: Error): NonNullable<Outcome["error"]> {
  const isKept = ([name, it]: [string, unknown]) =>
    Number.isFinite(it) || typeof it === "boolean" || (name === "code" && typeof it === "string");
  const base = ERRORS.find((it) => error instanceof it)?.name;
  return {
    name: error.name,
    message: error.message,
    base,
    fields: Object.fromEntries(Object.entries(error).filter(isKept)),
  };
}

export function denial(reason: string | undefined): Outcome {
  return { forModel: { type: "execution-denied", reason } };
}

/** Returns or throws as the tool did. */
export function replay(outcome: Outcome): unknown {
  const { exact, error } = outcome;
  if (error) {
    const Base = ERRORS.find(({ name }) => name === error.base) ?? Error;
    throw Object.assign(new Base(error.message), error.fields, { name: error.name });
  }
  if (stateOf(outcome) !== "output-available" && !("output" in outcome))
    throw shownOf(outcome) ?? "The call was denied.";
  return exact === undefined ? structuredClone(shownOf(outcome)) : deserialize(Buffer.from(exact, "base64"));
}

export function modelOutputOf({ forModel }: Outcome): ToolResultPart["output"] {
  return forModel.type === "content" ? { ...forModel, value: forModel.value.map(revived) } : forModel;
}

export function stateOf({ forModel: { type } }: Outcome): NonNullable<ResultPart["state"]> {
  if (type === "execution-denied") return "output-denied";
  return type.startsWith("error") ? "output-error" : "output-available";
}

export function shownOf(outcome: Outcome): unknown {
  if ("output" in outcome) return outcome.output;
  return outcome.forModel.type === "execution-denied" ? outcome.forModel.reason : outcome.forModel.value;
}

/** As in the SDK, a number that JSON lacks becomes null. */
function jsonOf(value: unknown): JSONValue {
  return JSON.parse(JSON.stringify(value) ?? "null") as JSONValue;
}

/** An instance of a class has no exact form. It is left as JSON, so that what its `toJSON` hides stays hidden. */
function withExact(outcome: Outcome, output: unknown): Outcome {
  if (isDeepStrictEqual(shownOf(outcome), output)) return outcome;
  const bytes = orNothing(() => serialize(output));
  if (!bytes || !isDeepStrictEqual(deserialize(bytes), output)) return { ...outcome, isInexact: true };
  const exact = { ...outcome, exact: bytes.toString("base64") };
  return fits(exact) ? exact : { ...outcome, isInexact: true };
}

function fits(outcome: Outcome): boolean {
  return Buffer.byteLength(JSON.stringify(outcome)) <= MAX_OUTCOME_BYTES;
}

function orNothing<Value>(make: () => Value): Value | undefined {
  try {
    return make();
  } catch {
    return undefined;
  }
}
