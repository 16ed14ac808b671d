/** Runs the garbage collector, which alone knows whether the application has dropped a promise. */

import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";

/** A collection stops the process, so the next one waits this many times as long as the last one took. */
const REST_FACTOR = 100;

let collect: (() => void) | undefined = globalThis.gc;
let restsUntil = 0;

/** Runs a full collection, unless that would take more than 1% of the process's time. Says whether it did. */
export function collectGarbageIfAffordable(): boolean {
  const start = performance.now();
  if (start < restsUntil) return false;
  try {
    if (!collect) {
      setFlagsFromString("--expose-gc");
      collect = runInNewContext("gc") as () => void;
      setFlagsFromString("--no-expose-gc");
    }
    collect();
  } catch {
    // A runtime without V8's flags collects in its own time.
  }
  restsUntil = start + REST_FACTOR * (performance.now() - start);
  return true;
}
