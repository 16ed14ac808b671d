/** Keeps a failed message in its place. At the end of the page, `regenerate` would take it for the last question. */

import type { Conversation, ConversationOptions, PendingMessage, TurnState } from "../turns/browser.js";

export class Places {
  /** For each failed message, the id of the latest turn on any branch when it failed, or null if there was none. */
  #after: Map<string, string | null>;

  constructor(
    private readonly storage: ConversationOptions["storage"],
    private readonly key: string,
  ) {
    this.#after = new Map(JSON.parse(storage?.getItem(key) ?? "[]"));
  }

  /** The branch's turns and the pending messages, with each failed one in front of the turns that came after it. */
  arrange(
    { turns, pending, connection }: Conversation,
    branch: readonly TurnState[],
    sending: readonly PendingMessage[],
  ): (TurnState | PendingMessage)[] {
    const failed = pending.filter(isFailed);
    if (connection === "connected" || turns.length) this.#note(failed, turns.at(-1)?.id ?? null);
    const rows = [...branch, ...pending.filter((it) => sending.includes(it) || isFailed(it))];
    for (const message of failed.filter(({ id }) => this.#after.has(id))) {
      const later = new Set<unknown>(
        turns.slice(turns.findIndex(({ id }) => id === this.#after.get(message.id)) + 1),
      );
      const at = rows.findIndex((row) => later.has(row));
      if (at >= 0) rows.splice(at, 0, ...rows.splice(rows.indexOf(message), 1));
    }
    return rows;
  }

  #note(failed: readonly PendingMessage[], latest: string | null): void {
    const known = this.#after;
    if (failed.length === known.size && failed.every(({ id }) => known.has(id))) return;
    this.#after = new Map(failed.map(({ id }) => [id, known.has(id) ? known.get(id)! : latest]));
    try {
      this.storage?.setItem(this.key, JSON.stringify([...this.#after]));
    } catch (error) {
      console.warn("runnel: a reload would move the unsent messages to the end:", error);
    }
  }
}

export function isFailed({ status }: PendingMessage): boolean {
  return status === "failed";
}
