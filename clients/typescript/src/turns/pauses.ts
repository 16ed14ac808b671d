/**
 * Ends a conversation's parking or suspension once the turn that caused it has been stopped.
 *
 * The broker lends no paused channel, so no worker would ever see that stop. Whoever records it has to act.
 */

import { setTimeout as sleep } from "node:timers/promises";

import { RunnelError, Unknown } from "../errors.js";
import type { Lease } from "../lease.js";
import { DEFAULT, position } from "../limits.js";
import { type GroupInfo, type Held, Position } from "../values.js";
import { Transcript, type Unfinished, hasCode } from "./transcript.js";

/** If the caller dies before it detaches, workers wait this long for its lease to lapse. */
const LEASE_MS = 5_000;
/** An outage can end one try, and so can another stop's lease. */
const [MAX_TRIES, RETRY_MS] = [3, 200];
/** A parking cannot be ended during an operator's suspension. The tries outlast a short one. */
const SUSPENDED_RETRY_MS = 2_000;
/** Within one try, the conversation may move on this often between an inspect and its lease. */
const MAX_STALE_INSPECTS = 16;

/** Throws `Unknown` if the pause may remain. It never refuses, since the caller's record is stored. */
export async function endNeedlessPause(transcript: Transcript<unknown>): Promise<void> {
  const { client, topic, conversation } = transcript;
  for (let tries = 1; ; tries++) {
    try {
      return await tryToResume(transcript);
    } catch (error) {
      if (!(error instanceof RunnelError)) throw error;
      if (hasCode(error, "NO_SUCH_CHANNEL")) return;
      // A repeat would not help.
      if (hasCode(error, "FORBIDDEN", "BAD_REQUEST"))
        return console.warn("runnel: the conversation %j may stay paused: %s", conversation, error.message);
      if (tries === MAX_TRIES) {
        const why = `the conversation ${conversation} may still be paused, so repeat the call: ${error.message}`;
        throw new Unknown(error.code, why, { cause: error });
      }
      if (error.code === "NOT_HELD") transcript = new Transcript(client, topic, conversation);
      await sleep(error.code === "SUSPENDED_BY_OPERATOR" ? SUSPENDED_RETRY_MS : RETRY_MS);
    }
  }
}

/** Resumes as a holder, which needs no `admin` and cannot end an operator's suspension. */
async function tryToResume(transcript: Transcript<unknown>): Promise<void> {
  let lease;
  for (let inspects = 1; ; inspects++) {
    try {
      lease = await leaseIfPaused(transcript);
      break;
    } catch (error) {
      if (!hasCode(error, "NOT_AVAILABLE") || inspects === MAX_STALE_INSPECTS) throw error;
    }
  }
  if (!lease) return;
  try {
    // The pause may have changed since the inspect. Now no worker can change it.
    await transcript.catchUp();
    const { committed, paused } = lease.held!;
    const isParked = paused.parked && paused.attempts > 0;
    // To commit the message of an unsettled turn would pass for a skip.
    while (isParked && transcript.isUnsettled(committed.seq + 1)) await transcript.settle();
    const { current } = transcript;
    if (isNeeded(lease.held!, current)) return;
    // A holder can end a parking only by committing the message, which no turn may need any more.
    if (isParked && (!current || committed.compare(current.message.position) < 0))
      await lease.commit(new Position(committed.life, committed.seq + 1));
    await lease.resume().catch((error) => {
      // Of all pauses, only a parking outlasts an operator's suspension for good.
      if (!hasCode(error, "SUSPENDED_BY_OPERATOR") || paused.parked) throw error;
    });
  } finally {
    await lease.detach();
  }
}

/**
 * Takes a lease if there is a needless pause. It is refused if a worker may have begun another turn.
 *
 * A worker commits a stopped turn's message before it starts the next turn. And a paused channel has no
 * loan, so one that it has by now was made after the stop.
 */
async function leaseIfPaused(transcript: Transcript<unknown>): Promise<Lease | undefined> {
  const { client, topic, conversation } = transcript;
  const group = (await client.inspect(conversation, { topic })).groups.get(DEFAULT);
  if (!group || !(group.unread || group.paused.suspendedUntilMs)) return undefined;
  await transcript.catchUp();
  if (!mayPause(group, transcript) || isNeeded(group, transcript.current)) return undefined;
  const { parked, retryAtMs, suspendedUntilMs } = group.paused;
  const sparesLoan = parked || retryAtMs > 0 || suspendedUntilMs > 0;
  const condition = { committed: position(group.committed), sparesLoan };
  return client.lease(conversation, { span: LEASE_MS, topic, condition });
}

/** A worker that has postponed a turn may not have suspended the channel yet. The lease fences it. */
function mayPause(group: GroupInfo, { stoppedWhilePostponed: stopped }: Transcript<unknown>): boolean {
  const isSuspending = stopped !== undefined && stopped.compare(group.committed) > 0;
  return isSuspending || hasFailed(group) || group.paused.suspendedUntilMs > 0;
}

/** Attempts count too: the worker may have died again, and the parking would then come after the stop. */
function hasFailed({ paused }: GroupInfo | Held): boolean {
  return paused.parked || paused.retryAtMs > 0 || paused.attempts > 0;
}

function isNeeded(group: GroupInfo | Held, current: Unfinished<unknown> | undefined): boolean {
  if (!current || current.stopStatus) return false;
  // An earlier try has committed the parked message, but has not resumed.
  if (group.paused.parked && !group.paused.attempts) return false;
  // Failures count against the first unread message, which a running turn's has become since.
  if (hasFailed(group))
    return current.state.status === "running" || current.message.position.seq <= group.committed.seq + 1;
  return current.state.status === "postponed";
}
