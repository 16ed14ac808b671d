// Channels in a table, each with why it lags.

import { h, note, pill, table } from "./elements.js";
import { count, size, span } from "./format.js";

export const link = (view, { topic, name, suspended }) =>
  `#${view}?${new URLSearchParams({ topic, name, ...(suspended && { suspended: true }) })}`;

/** A worker suspends a conversation for as long as its turn waits. */
export const mayWait = (group) => group.role === "conversations" && group.unread > 0 && group.suspended_until <= Number.MAX_SAFE_INTEGER;

/** A group's state, as a tone and words. A suspension is somebody's wish, and no trouble. */
export function stateOf(group, now) {
  if (group.parked) return ["bad", "Parked"];
  if (group.suspended_until && mayWait(group)) return ["calm", "Waiting or suspended"];
  if (group.suspended_until) return ["calm", "Suspended"];
  if (group.retry_at > now) return ["warn", "Backing off"];
  if (!group.unread) return ["good", "Caught up"];
  if (group.role === "outputs") return ["good", "Answer's text"];
  if (group.role === "conversations" && group.holder != null) return ["good", "Answering"];
  return group.holder == null ? ["warn", "No holder"] : ["warn", "Behind"];
}

function worstGroup({ groups }, now) {
  const rank = (group) => ["good", "calm", "warn", "bad"].indexOf(stateOf(group, now)[0]);
  return [...groups].sort((a, b) => rank(b) - rank(a) || b.unread - a.unread)[0];
}

/** A group has not caught up with a channel that does not exist. */
export const stateIfAbsent = (isSuspended) => ["calm", isSuspended ? "Suspended" : "No message yet"];

function stateOfRow({ channel, group }, now) {
  if (channel.exists && group) return stateOf(group, now);
  return channel.exists && !channel.is_suspended ? null : stateIfAbsent(channel.is_suspended);
}

export function listing(channels, now) {
  const rows = channels.map((channel) => ({ channel, group: worstGroup(channel, now) }));
  const namesTopics = channels.some((channel) => channel.topic !== "default");
  const place = ({ channel, group }) => [namesTopics && channel.topic, group?.name !== "default" && group?.name].filter(Boolean).join(" · ");
  return table([
    ["Channel", "", (row) => [h("a.name", { href: link("channel", row.channel) }, row.channel.name), " ", note(place(row))]],
    ["State", "", (row) => stateOfRow(row, now) && pill(stateOfRow(row, now))],
    ["Unread", "number", ({ group }) => count(group?.unread)],
    ["Size", "number.wide", ({ channel }) => size(channel.unread_bytes)],
    ["Age", "number", ({ channel }) => (channel.unread_since ? span(now - channel.unread_since) : "–")],
  ], rows);
}
