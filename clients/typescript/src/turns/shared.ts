/** Makes a watcher's events of the core's lines. */

import { isDeepStrictEqual } from "node:util";

import { type TurnEvent, type TurnState, withParts } from "./browser.js";

/** What never changes in one conversation, by the turns' cursors. Its watchers keep one copy of that. */
export class Shared<Content> {
  watchers = 0;
  readonly #contents = new Map<string, Content>();
  readonly #finished = new Map<string, TurnState<Content>>();

  /** An event's turns come ahead of it, and wait in `turns` meanwhile. */
  *eventsIn(lines: string, turns: TurnState<Content>[]): Generator<TurnEvent<Content>> {
    for (const line of lines.split("\n").slice(0, -1)) {
      const [content, rest] = line.split("\t") as [string, string?];
      if (rest) {
        turns.push(this.#turnOf(content, rest));
        continue;
      }
      const event: TurnEvent<Content> = JSON.parse(line);
      if (event.type === "turn") event.turn = turns.pop()!;
      if (event.type === "snapshot") event.turns = turns.splice(0);
      yield event;
    }
  }

  #turnOf(content: string, rest: string): TurnState<Content> {
    const state = withParts<Content>(JSON.parse(rest));
    if (!this.#contents.has(state.cursor)) this.#contents.set(state.cursor, JSON.parse(content));
    state.content = this.#contents.get(state.cursor)!;
    const known = this.#finished.get(state.cursor);
    if (!known && state.ended_at) this.#finished.set(state.cursor, state);
    return known && isDeepStrictEqual(known, state) ? known : state;
  }
}
