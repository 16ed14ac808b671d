/**
 * Lets output channels expire, but only once the conversation has their text.
 *
 * Until an attempt's `end` or the next `start` is recorded, its output is the only copy of its text. The broker
 * never reclaims what is unread, so nobody commits an output before then, however long its turn stays open.
 * Afterwards it expires within seconds, so that deleting the conversation leaves no copy of the answer.
 */

import type { Client } from "../client.js";
import { ignore } from "../errors.js";
import type { Position } from "../values.js";
import { Transcript, outputTopic } from "./transcript.js";

/** A committed output stays for this long, so that a watcher which is a little behind still gets its last words. */
const TTL_MS = 5_000;
/** The lease with which an output is committed lapses after this long. */
const LEASE_MS = 10_000;
/** Each server sweeps this often on average. */
const SWEEP_MS = 3_600_000;
/** A sweep passes over outputs that were written to more recently than this, since they have a worker. */
const QUIET_MS = 1_200_000;

/** The first record is unread, so the output cannot expire while the handler is silent. */
export async function create(
  client: Client,
  topic: string,
  output: string,
  first: string,
  signal: AbortSignal,
): Promise<Position> {
  topic = outputTopic(topic);
  // The broker refuses a `ttl` above the topic's `idle`.
  const idle = (await client.ready()).topics.find(({ name }) => name === topic)?.idle;
  const expires = Math.min(TTL_MS, Number(idle ?? TTL_MS));
  return (await client.append(output, first, { expires, topic, signal })).end;
}

/** Commits an output whose text is no longer needed. If that fails, a sweep will do it. */
export function release(
  client: Client,
  topic: string,
  output: string,
  last: Position,
  signal?: AbortSignal,
): Promise<void> {
  return client
    .lease(output, { span: LEASE_MS, topic: outputTopic(topic), signal })
    .then((lease) => lease.commit(last, { signal }))
    .catch(ignore);
}

/** For a worker that has lost its loan. No other worker will come for a deleted conversation's outputs. */
export async function releaseIfDeleted(
  transcript: Transcript<unknown>,
  outputs: Iterable<string>,
): Promise<void> {
  const { client, topic } = transcript;
  const info = await client.inspect(transcript.conversation, { topic }).catch(ignore);
  if (!info || info.last?.life === transcript.position.life) return;
  for (const output of outputs) {
    // A close finds the end of an output whose last append may still be on its way.
    await client
      .append(output, [], { mode: "existing", close: true, topic: outputTopic(topic) })
      .then(({ end }) => release(client, topic, output, end), ignore);
  }
}

/**
 * Releases the outputs of deleted conversations, and those whose worker died before it released them. It also
 * brings a worker to a running turn whose records have all been skipped, which its readers may not.
 */
export async function sweep(client: Client, topic: string, quietMs = QUIET_MS): Promise<void> {
  for await (const { name, last, activeAtMs } of client.channels("", {
    topic: outputTopic(topic),
    unread: true,
  })) {
    if (!last || Date.now() - activeAtMs < quietMs) continue;
    // Text is written only after its `start`, so a transcript that is read now has that record.
    const transcript = new Transcript(client, topic, name.slice(0, name.lastIndexOf("/")));
    const isNeeded = await transcript.catchUp().then(
      () => transcript.output === name,
      () => true,
    );
    if (!isNeeded) await release(client, topic, name, last);
    else if (transcript.output === name) await transcript.inspectAndWake().catch(ignore);
  }
}

/** Returns a function that ends the sweeping. */
export function keepSweeping(client: Client, topic: string): () => void {
  let timer: NodeJS.Timeout;
  function schedule(): void {
    timer = setTimeout(
      () => {
        schedule();
        sweep(client, topic).catch((error) =>
          console.warn("runnel: could not sweep the topic %j:", outputTopic(topic), error),
        );
      },
      Math.random() * 2 * SWEEP_MS,
    ).unref();
  }
  schedule();
  return () => clearTimeout(timer);
}
