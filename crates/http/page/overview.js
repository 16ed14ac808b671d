// The first page: what is wrong, then how much is going on, then who lags, then every node and shard.

import { card, figure, fill, h, note, pill, prose, table } from "./elements.js";
import { count, latency, plural, size, span } from "./format.js";
import { link, listing } from "./listing.js";
import { plot } from "./plot.js";

const TONES = ["bad", "warn", "calm", "good"];
const SHARD_STATES = {
  leaderless: ["bad", "No leader"],
  not_committing: ["bad", "Not committing"],
  full: ["bad", "Refusing sends"],
  not_delivering: ["bad", "Not delivering"],
  overloaded: ["warn", "Overloaded"],
  slow: ["warn", "Slow"],
  unseen: ["warn", "Not checked"],
  unproven: ["warn", "Being checked"],
  degraded: ["warn", "Short of a replica"],
  moving: ["calm", "Moving"],
  whole: ["good", "Whole"],
};
const ROLES = { conversations: "conversations and their folders", outputs: "text of answers" };
const LISTED_PROBLEMS = 8;
const LISTED_SHARDS = 50;
/** With more shards than this, their cells are too small for numbers. */
const NUMBERED_SHARDS = 64;
/** With more nodes than this, their table no longer shows them all at once. */
const FEW_NODES = 12;

function nodeState(node) {
  if (node.state === "unreachable") return ["bad", node.dead ? "Dead" : "Unreachable"];
  if (node.disk_full) return ["bad", "Disk full"];
  if (node.lacks_witnesses) return ["bad", "Short of witnesses"];
  if (node.state === "waiting") return ["warn", "Waiting"];
  if (node.state === "catching_up") return ["warn", "Catching up"];
  return node.draining ? ["calm", node.replicas ? "Draining" : "Drained"] : ["good", "Serving"];
}

const shardState = (shard) => SHARD_STATES[shard.state];
const shardName = (shard) => (shard.id ? `Shard ${shard.id}` : "Control group");
const worstFirst = (things, state) => [...things].sort((a, b) => TONES.indexOf(state(a)[0]) - TONES.indexOf(state(b)[0]));
const countShards = (shards, isCounted) => shards.filter((shard) => shard.id && isCounted(shard)).length;

export function verdict({ healthy, checking, shards }) {
  const stopped = countShards(shards, (shard) => shardState(shard)[0] === "bad");
  if (stopped) return ["bad", `${plural(stopped, "shard")} down`];
  if (checking) return ["muted", "Checking"];
  return healthy ? ["good", "Healthy"] : ["warn", "Degraded"];
}

function troubles(picture) {
  const { problems, shards } = picture;
  const degraded = !picture.checking && countShards(shards, (shard) => shard.state === "degraded");
  const uncounted = countShards(shards, (shard) => ["leaderless", "unseen"].includes(shard.state));
  const lines = [
    ...problems.slice(0, LISTED_PROBLEMS).map(({ summary, remedies }) => [summary, remedies.join(" ")]),
    problems.length > LISTED_PROBLEMS && [`${plural(problems.length - LISTED_PROBLEMS, "more problem")}.`, "`runnel cluster status` lists them all."],
    degraded && [`${plural(degraded, "shard")} short of a replica.`, "They serve, but may not survive another failure."],
    uncounted && ["", `The counts below leave out the channels of ${plural(uncounted, "shard")}.`],
  ].filter(Boolean);
  const paragraphs = lines.map(([what, more]) => h("p", h("b", prose(what)), " ", h("span.muted", prose(more))));
  return h(`.card.troubles.${verdict(picture)[0]}`, { hidden: !lines.length && "" }, paragraphs);
}

/** A count of suspended channels, which leads to their list. Those with nothing unread are among no lagging ones. */
function suspended(number, topic = "") {
  const href = link("search", { topic, name: "", suspended: true });
  return number ? h("a", { href, title: "List the suspended channels" }, count(number)) : count(number);
}

function figures({ topics, history }) {
  const sum = (field, counted = topics) => counted.reduce((total, topic) => total + topic[field], 0);
  // Nobody waits for what is unread among outputs.
  const awaited = topics.filter((topic) => topic.role !== "outputs");
  const unread = sum("unread_channels", awaited);
  const [latest, oldest] = [history.at(-1) ?? {}, Math.max(0, ...awaited.map((topic) => topic.oldest_unread_age))];
  const isIncomplete = topics.some((topic) => topic.is_incomplete);
  const extent = isIncomplete ? "still counting, so all counts are incomplete" : `in ${plural(topics.length, "topic")}`;
  return h(".figures",
    figure("Sends a second", count(latest.sends), `p99 ${latency(latest.acknowledgment_p99)}`),
    figure("Live channels", count(sum("channels")), extent),
    figure("Unread channels", count(unread), size(sum("unread_bytes", awaited))),
    figure("Oldest unread", unread ? span(oldest) : "–", "at most"),
    figure("Suspended", suspended(sum("suspended")), "on purpose"),
    figure("Parked", count(sum("parked")), "until resumed", sum("parked") ? "bad" : ""));
}

function plots(picture, width) {
  const rates = { Sends: "sends", Deliveries: "deliveries", Commits: "commits" };
  const times = { p99: "acknowledgment_p99", p50: "acknowledgment_p50", "Sync p99": "sync_p99" };
  return h(".halves", plot("Messages a second", rates, picture, count, width), plot("Time to acknowledge", times, picture, latency, width));
}

function lagging({ lagging: { channels, places, searched }, now }) {
  const isSearching = searched < places;
  const nothing = h("p.empty", isSearching ? "Looking…" : "No channel has been found more than a few seconds behind.");
  const progress = isSearching && note(`Still looking: ${Math.floor((100 * searched) / places)}%`);
  return card("Channels that lag most", progress, channels.length ? listing(channels, now) : nothing);
}

function tally(things, state) {
  const counts = new Map();
  for (const [tone, words] of worstFirst(things, state).map(state)) counts.set(words, [tone, (counts.get(words)?.[1] ?? 0) + 1]);
  return [...counts].map(([words, [tone, number]]) => note(h(`span.${tone}`, `${number} ${words.toLowerCase()}`)));
}

function cell(label, [tone, words], name, pick) {
  return h(`button.cell.${tone}`, { title: `${name}: ${words.toLowerCase()}`, tabindex: -1, click: pick }, label);
}

function nodes({ nodes }, picked) {
  const cells = nodes.map((node) => cell(node.id, nodeState(node), `Node ${node.id}`, () => picked.pick("node", node.id)));
  const p99 = (node) => (nodes.length > FEW_NODES && node.latest?.acknowledgment_p99) || 0;
  const slowestFirst = [...nodes].sort((a, b) => p99(b) - p99(a));
  const rows = new Set([...nodes.filter((node) => node.id === picked.node), ...worstFirst(slowestFirst, nodeState)]);
  return card("Nodes", tally(nodes, nodeState), nodes.length > FEW_NODES && h(".cells", cells), table([
    ["Node", "", (node) => [h("b", node.id), " ", h("span.note.wide", [node.address, node.zone].filter(Boolean).join(" · "))]],
    ["State", "", (node) => pill(nodeState(node))],
    ["Leads", "number.wide", (node) => node.leads],
    ["Sends/s", "number", (node) => count(node.latest?.sends)],
    ["p99", "number", (node) => latency(node.latest?.acknowledgment_p99)],
    ["Sync p99", "number.wide", (node) => latency(node.latest?.sync_p99)],
    ["Lag", "number", (node) => count(node.lag)],
  ], [...rows]));
}

function shards({ shards }, picked) {
  const cells = shards.map((shard) => cell(shard.id || "C", shardState(shard), shardName(shard), () => picked.pick("shard", shard.id)));
  const odd = worstFirst(shards.filter((shard) => shard.state !== "whole"), shardState).slice(0, LISTED_SHARDS);
  const rows = [...new Set([...shards.filter((shard) => shard.id === picked.shard), ...odd])];
  const replica = (shard, node) => (shard.serving.includes(node) ? `${node} ` : [h("s.bad", node), " "]);
  return card("Shards", tally(shards.slice(1), shardState), h(`.cells.${shards.length > NUMBERED_SHARDS ? "many" : ""}`, cells), rows.length > 0 && table([
    ["Shard", "", (shard) => shard.id || "Control"],
    ["State", "", (shard) => pill(shardState(shard))],
    ["Leader", "number", (shard) => shard.leader ?? "–"],
    ["Nodes", "number", (shard) => shard.nodes.map((node) => replica(shard, node))],
  ], rows));
}

function topics({ topics }) {
  const isOutputs = (topic) => topic.role === "outputs";
  return card("Topics", null, table([
    ["Topic", "", (topic) => [h("span.name", topic.name), " ", note([ROLES[topic.role], topic.is_incomplete && "incomplete"].filter(Boolean).join(" · "))]],
    ["Channels", "number", (topic) => count(topic.channels)],
    ["Unread", "number", (topic) => count(topic.unread_channels)],
    ["Suspended", "number.wide", (topic) => suspended(topic.suspended, topic.name)],
    ["Parked", "number", (topic) => h(`span.${topic.parked ? "bad" : ""}`, count(topic.parked))],
    ["Oldest", "number", (topic) => (topic.unread_channels ? span(topic.oldest_unread_age) : "–")],
  ], [...topics].sort((a, b) => isOutputs(a) - isOutputs(b) || b.oldest_unread_age - a.oldest_unread_age)));
}

export function overview(main) {
  let latest;
  const picked = {
    pick(kind, id) {
      picked[kind] = id;
      show(latest);
    },
  };
  function show(picture) {
    const [isFirst, width] = [!latest, main.querySelector(".plot")?.clientWidth || 600];
    latest = picture;
    const [channels, machines] = [[lagging(picture), topics(picture)], [nodes(picture, picked), shards(picture, picked)]];
    const columns = picture.nodes.length > FEW_NODES ? [channels, machines] : [h(".stack", channels), h(".stack", machines)];
    fill(main, troubles(picture), figures(picture), plots(picture, width), h(".columns", columns));
    // Only now is it known how wide the plots are.
    if (isFirst) show(picture);
  }
  return show;
}
