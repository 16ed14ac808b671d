/**
 * Closes a worker's clients before SIGTERM ends it, or the broker would blame its jobs for that death.
 *
 * The application is told nothing of that. A pool that it saw end would pass for one whose work is done.
 */

import { constants } from "node:os";

import type { Events } from "./core/records.js";
import type { Driver } from "./driver.js";
import { ignore } from "./errors.js";

/** A cluster that is away delays the process's end by no more than this. */
const CLOSE_MS = 2_000;

const workers = new Set<Driver>();

/** Applies until `closed` resolves. */
export function closeAtSigterm(worker: Driver, closed: Promise<void>): void {
  if (workers.has(worker)) return;
  // It is gone before other listeners run, since some end the process only if they are the only one.
  if (workers.size === 0) process.prependOnceListener("SIGTERM", onSigterm);
  workers.add(worker);
  void closed.then(() => {
    workers.delete(worker);
    if (workers.size === 0) process.off("SIGTERM", onSigterm);
  });
}

function onSigterm(): void {
  if (process.listenerCount("SIGTERM") > 0) return;
  setTimeout(die, CLOSE_MS);
  void Promise.all([...workers].map(closeSilently)).then(die);
}

/** Handles only the events that the core needs in order to reach its nodes. */
function closeSilently(driver: Driver): Promise<unknown> {
  return new Promise((onClosed) => {
    const handled: Partial<Events> = {
      onConnect: driver.onConnect.bind(driver),
      onWrite: driver.onWrite.bind(driver),
      onDisconnect: driver.onDisconnect.bind(driver),
      onAlarm: driver.onAlarm.bind(driver),
      onFlushWanted: driver.onFlushWanted.bind(driver),
      onClosed,
    };
    driver.diversion = new Proxy({} as Events, { get: (_, event: keyof Events) => handled[event] ?? ignore });
    driver.commands.close();
    driver.exchange();
  });
}

function die(): void {
  process.kill(process.pid, "SIGTERM");
  // A container's first process is not ended by a signal's default action.
  process.exit(128 + constants.signals.SIGTERM);
}
