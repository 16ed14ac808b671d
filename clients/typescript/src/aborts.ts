/** One listener for each signal however many calls share it, since Node scans them and warns beyond ten. */

const watchers = new WeakMap<AbortSignal, Set<() => void>>();

function tell(this: AbortSignal): void {
  for (const watcher of watchers.get(this) ?? []) watcher();
}

/** Calls the watcher if the signal is aborted from now on. Returns what stops watching. */
export function onAbort(signal: AbortSignal, watcher: () => void): () => void {
  const all = watchers.get(signal) ?? new Set();
  if (all.size === 0) {
    watchers.set(signal, all);
    signal.addEventListener("abort", tell);
  }
  all.add(watcher);
  return () => {
    if (all.delete(watcher) && all.size === 0) signal.removeEventListener("abort", tell);
  };
}

/** Lets tasks wait until something has changed. They look for themselves what it is. */
export class Waiters {
  #waiting: Set<() => void> | undefined;

  /** Also returns when the signal is aborted. */
  wait(signal?: AbortSignal): Promise<void> {
    return new Promise((resolve) => {
      const waiting = (this.#waiting ??= new Set());
      const wake = () => {
        waiting.delete(wake);
        unwatch?.();
        resolve();
      };
      const unwatch = signal && onAbort(signal, wake);
      waiting.add(wake);
    });
  }

  wake(): void {
    for (const wake of this.#waiting ?? []) wake();
  }
}
