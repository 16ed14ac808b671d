/** Closes a worker's clients before SIGTERM ends it, or the broker would blame its jobs for that death. */

import { constants } from "node:os";

/** A cluster that is away delays the process's end by no more than this. */
const CLOSE_MS = 2_000;

interface Worker {
  close(): Promise<void>;
}

const workers = new Set<Worker>();

/** Applies until `closed` resolves. */
export function closeAtSigterm(worker: Worker, closed: Promise<void>): void {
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
  void Promise.all([...workers].map((worker) => worker.close())).then(die);
}

function die(): void {
  process.kill(process.pid, "SIGTERM");
  // A container's first process is not ended by a signal's default action.
  process.exit(128 + constants.signals.SIGTERM);
}
