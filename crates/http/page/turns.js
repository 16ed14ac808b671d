// A conversation as its turns, ten at a time.

import { get } from "./api.js";
import { card, fill, h, note, pill } from "./elements.js";
import { date, plural, span } from "./format.js";
import { readUpTo } from "./messages.js";

const TONES = { completed: "good", running: "good", queued: "warn", failed: "bad", parked: "bad" };

const isConversation = ({ role, name }) => role === "conversations" && !name.endsWith(".conversations");
const asText = (value) => (typeof value === "string" ? value : JSON.stringify(value));

function part(shown) {
  if (typeof shown === "string") return h("pre", shown);
  const { type, ...fields } = shown;
  return h("pre", type !== "text" && note(h("bdi", asText(type)), ": "), asText(fields.text ?? fields));
}

function row(turn) {
  const remarks = [
    date(turn.created_at),
    turn.ended_at && `took ${span(turn.ended_at - turn.created_at)}`,
    turn.attempt > 1 && plural(turn.attempt, "attempt"),
    turn.until && `until ${date(turn.until)}`,
  ];
  const details = { "Waits for": turn.wait, Replies: turn.replies, Usage: turn.usage, Error: turn.error };
  const present = Object.entries(details).filter(([, value]) => Object.keys(value ?? {}).length);
  const status = turn.suspended ? "suspended" : turn.stopping ? "stopping" : turn.status;
  return h(".turn",
    h("div", pill([TONES[status] ?? "", status]), remarks.filter(Boolean).map((remark) => h(".note", remark))),
    h("div",
      h("pre.question", asText(turn.content)),
      turn.parts.map(part),
      turn.more_parts > 0 && h(".note", `and ${plural(turn.more_parts, "more part")}`),
      present.map(([name, value]) => h(".note", `${name}: `, h("bdi", asText(value))))));
}

/** Gives turns that include the oldest unfinished one, whose message is the first unread. It need not be `shown`. */
export async function dueTurns(query, channel, shown = []) {
  const workers = channel.groups.find((group) => group.role === "conversations");
  if (!isConversation(channel) || !workers?.unread) return [];
  const cursor = (offset) => `${channel.generation}-${channel.last.life}-${readUpTo(workers, channel.last) + offset}`;
  if (shown.some((turn) => turn.cursor === cursor(1))) return shown;
  return [...shown, ...(await get("turns", { ...query, before: cursor(2) })).turns];
}

/** Gives a function that shows a conversation's turns in `parent`. The buttons call `refresh` to have that called again.
 * The function gives the turns that it shows, unless all are known to be finished. */
export function turns(parent, query, refresh) {
  /** The `before` of each page that has been turned to. Without any, the page follows the conversation's end. */
  let cursors = [];
  let [lineage, settled] = [null, null];

  function draw({ turns, more }) {
    const button = (words, isUseful, to) =>
      h("button", { disabled: !isUseful && "", click: () => ((cursors = to()), refresh()) }, words);
    const shown = cursors;
    const buttons = [
      button("Earlier turns", more && turns.length, () => [...shown, turns[0].cursor]),
      button("Later turns", shown.length, () => shown.slice(0, -1)),
    ];
    fill(parent, card("Turns", buttons, turns.length ? turns.map(row).reverse() : h("p.empty", "There are no turns here.")));
  }

  return async (channel) => {
    const current = `${channel.last?.life} ${channel.generation}`;
    if (current !== lineage) [cursors, lineage] = [[], current];
    // Finished turns change only when the channel gains or loses a record.
    const seen = `${lineage} ${channel.first?.seq} ${channel.last?.seq}`;
    const state = `${seen} ${cursors}`;
    if (state === settled) return;
    settled = null;
    if (!isConversation(channel)) return void fill(parent);
    // A read might find a conversation that has begun since, and nothing would show if that were deleted too.
    if (!channel.last) return void draw({ turns: [], more: false });
    const page = await get("turns", { ...query, seen, ...(cursors.length && { before: cursors.at(-1) }) }).catch((error) => {
      // The conversation has lost its start, so what is shown is no longer stored.
      if (error.status === 400) fill(parent);
      throw error;
    });
    settled = page.turns.every((turn) => turn.ended_at) ? state : null;
    draw(page);
    return page.turns;
  };
}
