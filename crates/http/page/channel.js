// One channel: where each group stands, what can be done about it, and its messages.

import { get, post } from "./api.js";
import { card, figure, fill, h, note, pill, table } from "./elements.js";
import { count, date, plural, position, size, span } from "./format.js";
import { stateOf } from "./listing.js";

const PAGE = 20;
const SUSPENSIONS = { "for 5 minutes": 300, "for an hour": 3600, "for a day": 86400, "until resumed": "" };

const readUpTo = (group, { life }) => (group.committed?.life === life ? group.committed.seq : 0);
const excerpt = ({ text, is_cut }) => (is_cut ? `${text}…` : text);

function pause(group, now) {
  const until = group.suspended_until;
  const suspended = until > Number.MAX_SAFE_INTEGER ? "until resumed" : until && `for another ${span(until - now)}`;
  const retry = !group.parked && group.retry_at > now && `again in ${span(group.retry_at - now)}`;
  return [suspended, group.attempts && plural(group.attempts, "failed attempt"), retry].filter(Boolean).join(", ");
}

/** The latest reason why a group's attempts failed, and a button to give up that message. */
function failure(group, channel, skip) {
  if (group.parked && !group.attempts) return [h(".note", "Its holder has committed the message that failed. Resume it to go on.")];
  if (!group.unread || !group.attempts) return [];
  const message = position({ life: channel.last.life, seq: readUpTo(group, channel.last) + 1 });
  return [
    h(".note", h("bdi", group.failure_reason || "No reason was given.")),
    h("button", { click: () => skip(group.name, message) }, `Skip message ${message}`),
  ];
}

function groups(channel, now, skip) {
  const holder = ({ holder }) => (holder == null ? h("span.muted", "Nobody") : h("span.name", holder || "(no name)"));
  return table([
    ["Group", "", (group) => h("span.name", group.name)],
    ["State", "", (group) => [pill(stateOf(group, now)), " ", note(pause(group, now)), ...failure(group, channel, skip)]],
    ["Holder", "", holder],
    ["Committed", "number", (group) => position(group.committed)],
    ["Unread", "number.wide", (group) => count(group.unread)],
  ], channel.groups);
}

/** Nothing for a channel that was born of a send and is open. */
function form({ content_type, closed, ttl, expires_at }) {
  const expiry = ttl != null ? `expires after ${span(ttl)} idle` : expires_at != null && `expires ${date(expires_at)}`;
  const remarks = [content_type, expiry].filter(Boolean);
  return closed || remarks.length ? [figure("Stream", closed ? "Closed" : "Open", remarks.join(" · "))] : [];
}

function figures(channel, now) {
  const { first, last, unread_since } = channel;
  return h(".figures",
    figure("Last position", position(last), first ? `held from ${position(first)}` : "no message is held"),
    figure("Oldest unread", unread_since ? span(now - unread_since) : "–", `at most · ${size(channel.unread_bytes)} unread`),
    figure("Last active", channel.exists ? `${span(now - channel.active_at)} ago` : "–", channel.exists ? date(channel.active_at) : ""),
    ...form(channel),
    figure("Shard", channel.shard, `on ${channel.nodes.join(", ")}, led by ${channel.leader}`));
}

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

export function channel(main, query) {
  const [summary, standing, log] = [h(".stack"), h("div"), h("div")];
  const [problem, outcome] = [h("p.card.bad", { role: "alert", hidden: "" }), h("span.note", { role: "status" })];
  const group = h("select", { "aria-label": "Group" });
  const length = h("select", { "aria-label": "How long" }, Object.entries(SUSPENSIONS).map(([words, value]) => h("option", { value }, words)));
  const controls = [
    group,
    h("button", { click: () => act("suspend", "Suspended.") }, "Suspend"),
    length,
    h("button.primary", { click: () => act("resume", "Resumed.") }, "Resume"),
  ];
  main.append(h(".row", h("h1.name", query.name), note(`in ${query.topic}`)), problem, summary, card("Readers", [outcome, ...controls], standing), log);

  // Without `from`, the page follows the channel's end.
  let [info, now, from, shown, messages, refreshing] = [null, 0, null, null, [], Promise.resolve()];

  async function act(verb, done, details = {}) {
    outcome.textContent = "…";
    const order = { ...query, group: group.value || null, seconds: Number(length.value) || null, ...details };
    outcome.textContent = await post(verb, order).then(() => done, (error) => error.message);
    await refresh();
  }

  function skip(group, message) {
    if (confirm(`The group ${group} will never get message ${message}. Skip it?`)) act("skip", "Skipped.", { group, message });
  }

  function turnTo(seq) {
    from = seq;
    refresh();
  }

  async function read() {
    if (!info.first) return void (messages = []);
    const seq = Math.min(Math.max(from ?? info.last.seq - PAGE + 1, info.first.seq), info.last.seq);
    const wanted = `${info.last.life} ${seq} ${Math.min(info.last.seq, seq + PAGE)}`;
    if (wanted === shown) return;
    ({ messages } = await get("messages", { ...query, from: position({ life: info.last.life, seq }) }));
    shown = wanted;
  }

  function drawMessages() {
    const [start, end] = [messages[0]?.position.seq, messages.at(-1)?.position.seq];
    const unread = () => Math.min(...info.groups.map((group) => readUpTo(group, info.last))) + 1;
    const button = (words, isUseful, seq) => h("button", { disabled: !isUseful && "", click: () => turnTo(seq()) }, words);
    const buttons = [
      button("Older", start > info.first?.seq, () => messages[0].position.seq - PAGE),
      button("Newer", end < info.last?.seq, () => messages.at(-1).position.seq + 1),
      button("First unread", info.groups.some((group) => group.unread), unread),
      button("Latest", from != null, () => null),
    ];
    const nothing = h("p.empty", info.exists ? "No message is held." : "This channel does not exist. It has had no send, or has expired.");
    fill(log, card("Messages", buttons, messages.length ? messages.map((it) => message(it, info)).reverse() : nothing));
  }

  async function look() {
    info = await get("channel", query);
    fill(summary, figures(info, now));
    fill(standing, groups(info, now, skip));
    fill(group, h("option", { value: "" }, "Every group"), info.groups.map(({ name }) => h("option", { value: name }, name)));
    group.hidden = info.groups.length < 2;
    await read();
    drawMessages();
  }

  /** One at a time, so that an older answer never replaces a newer. */
  function refresh() {
    refreshing = refreshing.then(look).then(() => "", (error) => error.message).then((words) => {
      [problem.textContent, problem.hidden] = [words, !words];
    });
    return refreshing;
  }

  return (picture) => {
    now = picture.now;
    return refresh();
  };
}
