// A channel's messages, twenty at a time.

import { get } from "./api.js";
import { card, fill, h, note } from "./elements.js";
import { date, position, size } from "./format.js";

const PAGE = 20;

export const readUpTo = (group, { life }) => (group.committed?.life === life ? group.committed.seq : 0);
const excerpt = ({ text, is_cut }) => (is_cut ? `${text}…` : text);

function message({ position: at, time, headers, body }, channel) {
  const behind = channel.groups.filter((group) => readUpTo(group, at) < at.seq).map((group) => group.name);
  const remarks = [
    behind.length > 0 && (channel.groups.length > 1 ? `unread by ${behind.join(", ")}` : "unread"),
    size(body.bytes) + (body.is_binary ? ", binary" : ""),
  ];
  return h(`.message.${behind.length ? "unread" : ""}`,
    h("div", h("b", position(at)), " ", note(remarks.filter(Boolean).join(" · ")), h(".note", date(time))),
    h("div", h("pre", excerpt(body)), headers.map(([name, value]) => h(".note", h("bdi", name), ": ", h("bdi", excerpt(value))))));
}

/** Gives a function that shows a channel's messages in `parent`. The buttons call `refresh` to have that called again. */
export function messages(parent, query, refresh) {
  /** The page's messages by `seq`, so that each is read only once. They belong to `lineage`. */
  const loaded = new Map();
  // Without `from`, the page follows the channel's end.
  let [from, lineage] = [null, null];

  /** The `seq` of each message on the page, the newest first. */
  function page({ first, last }) {
    if (!first) return [];
    const start = Math.min(Math.max(from ?? last.seq - PAGE + 1, first.seq), last.seq);
    const end = Math.min(start + PAGE - 1, last.seq);
    return Array.from({ length: end - start + 1 }, (_, back) => end - back);
  }

  function turnTo(seq) {
    from = seq;
    refresh();
  }

  function draw(channel, seqs) {
    const [start, end] = [seqs.at(-1), seqs[0]];
    const unread = () => Math.min(...channel.groups.map((group) => readUpTo(group, channel.last))) + 1;
    const button = (words, isUseful, seq) => h("button", { disabled: !isUseful && "", click: () => turnTo(seq()) }, words);
    const buttons = [
      button("Older", start > channel.first?.seq, () => start - PAGE),
      button("Newer", end < channel.last?.seq, () => end + 1),
      button("First unread", channel.groups.some((group) => group.unread), unread),
      button("Latest", from != null, () => null),
    ];
    const placeholder = (seq) => h(".message", h("div", h("b", position({ ...channel.last, seq })), " ", note("not read yet")));
    const rows = seqs.map((seq) => (loaded.has(seq) ? message(loaded.get(seq), channel) : placeholder(seq)));
    const nothing = h("p.empty", "No message is held.");
    fill(parent, card("Messages", buttons, rows.length ? rows : nothing));
  }

  /** A read ends at 1 MiB, so a page of large messages takes several. After a short one, the newest are read next. */
  async function load(channel, seqs) {
    const [asked, missing] = [from, () => seqs.filter((seq) => !loaded.has(seq))];
    let fitting = PAGE;
    for (let wanted = missing(); wanted.length && from === asked && parent.isConnected; wanted = missing()) {
      const seq = wanted.slice(0, fitting).at(-1);
      const { messages } = await get("messages", { ...query, from: position({ ...channel.last, seq }), seen: lineage });
      for (const it of messages) if (it.position.life === channel.last.life) loaded.set(it.position.seq, it);
      // The channel has been deleted meanwhile, which the next look will show.
      if (!loaded.has(seq)) return;
      fitting = messages.length;
      draw(channel, seqs);
    }
  }

  return async (channel) => {
    // A salvage may give the same positions to other messages.
    const current = `${channel.last?.life} ${channel.generation}`;
    if (current !== lineage) {
      [from, lineage] = [null, current];
      loaded.clear();
    }
    const seqs = page(channel);
    for (const seq of loaded.keys()) if (!seqs.includes(seq)) loaded.delete(seq);
    await load(channel, seqs).finally(() => draw(channel, seqs));
  };
}
