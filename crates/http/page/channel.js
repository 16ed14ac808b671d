// One channel: where each group stands, what can be done about it, and its messages.

import { get, post } from "./api.js";
import { card, figure, fill, h, note, pill, prose, table } from "./elements.js";
import { count, date, plural, position, size, span } from "./format.js";
import { link, stateIfAbsent, stateOf } from "./listing.js";
import { messages, readUpTo } from "./messages.js";
import { dueTurns, turns } from "./turns.js";

const SUSPENSIONS = { "for 5 minutes": 300, "for an hour": 3600, "for a day": 86400, "until resumed": "" };
/** How long an action's result is shown. */
const RESULT_TIMES = { good: 5000, bad: 20_000 };
const PAUSES = { waiting: "Waiting for a reply", postponed: "Postponed" };
/** A worker's suspension ends within so many milliseconds of its turn's wait. */
const SAME_END = 5000;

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
    h("button", { click: () => skip(group.name, message, channel.generation) }, `Skip message ${message}`),
  ];
}

function groups(channel, now, skip, paused) {
  const shown = channel.groups.filter((group) => channel.exists || group.suspended_until || group.holder != null);
  if (!channel.exists && !shown.length) return h("p.empty", "A suspension of this name would apply from its first message on.");
  const isTurnsOwn = (group) => paused && group.role === "conversations" && Math.abs(group.suspended_until - paused.until) < SAME_END;
  const state = (group) => (isTurnsOwn(group) && !group.parked ? ["calm", PAUSES[paused.status]] : stateOf(group, now));
  const holder = ({ holder }) => (holder == null ? h("span.muted", "Nobody") : h("span.name", holder || "(no name)"));
  return table([
    ["Group", "", (group) => h("span.name", group.name)],
    ["State", "", (group) => [pill(channel.exists ? state(group) : stateIfAbsent(group.suspended_until)), " ", note(pause(group, now)), ...failure(group, channel, skip)]],
    ["Holder", "", holder],
    ["Committed", "number", (group) => position(group.committed)],
    ["Unread", "number", (group) => count(group.unread)],
  ], shown);
}

/** Nothing for a channel that was born of a send and is open. */
function form({ content_type, closed, ttl, expires_at }) {
  const expiry = ttl != null ? `expires after ${span(ttl)} idle` : expires_at != null && `expires ${date(expires_at)}`;
  const remarks = [content_type, expiry].filter(Boolean);
  return closed || remarks.length ? [figure("Stream", closed ? "Closed" : "Open", remarks.join(" · "))] : [];
}

/** A name may be suspended before its first send, so its page still offers that. */
const absence = () => h("p.card.empty", h("b", "No such channel."), " Nothing has been sent to this name, or it has expired or been deleted.");

function figures(channel, now) {
  const { first, last, unread_since } = channel;
  return h(".figures",
    figure("Last position", position(last), first ? `held from ${position(first)}` : "no message is held"),
    figure("Oldest unread", unread_since ? span(now - unread_since) : "–", `at most · ${size(channel.unread_bytes)} unread`),
    figure("Last active", `${span(now - channel.active_at)} ago`, date(channel.active_at)),
    ...form(channel),
    figure("Shard", channel.shard, `on ${channel.nodes.join(", ")}, led by ${channel.leader}`));
}

/** For an output: whose it is. Its name is its conversation's, a slash and a number. */
function origin({ role, topic, name }) {
  const conversation = { topic: topic.replace(/\.output$/, ""), name: name.replace(/\/\d+$/, "") };
  return role === "outputs" && h("p.card",
    "This is only the text of one answer in the conversation ", h("a.name", { href: link("channel", conversation) }, conversation.name),
    ". Open that to suspend or resume it.");
}

export function channel(main, query) {
  const [summary, standing, conversation, log] = [h(".stack"), h(".readers"), h(".turns"), h("div")];
  const [problem, outcome] = [h("p.card.bad", { role: "alert", hidden: "" }), h("p", { role: "status" })];
  const group = h("select", { "aria-label": "Group" });
  const length = h("select", { "aria-label": "How long" }, Object.entries(SUSPENSIONS).map(([words, value]) => h("option", { value }, words)));
  const suspend = h("button", { click: suspendUnlessShortened }, "Suspend");
  const resume = h("button.primary", { click: resumeChosen }, "Resume");
  const readers = card("Readers", [group, h("span.pair", suspend, length), resume], outcome, standing);
  // No action is offered until it is known what kind of channel this is.
  readers.hidden = true;
  main.append(h(".row", h("h1.name", query.name), note(`in ${query.topic}`)), problem, summary, readers, conversation, log);

  const showMessages = messages(log, query, refresh);
  const showTurns = turns(conversation, query, refresh);
  let [now, refreshing, clearing, paused] = [0, Promise.resolve(), null, undefined];
  let [exists, seenGroups] = [false, []];
  const chosenGroups = () => seenGroups.filter(({ name }) => !group.value || name === group.value);

  function suspendUnlessShortened() {
    const shortens = length.value && chosenGroups().some((it) => it.suspended_until > Number.MAX_SAFE_INTEGER);
    const question = `It is suspended until it is resumed. Suspend it only ${length.selectedOptions[0].text}?`;
    if (!shortens || confirm(question)) act("suspend", () => "Suspended.");
  }

  function resumeChosen() {
    const wasHeldUp = chosenGroups().some((it) => it.suspended_until || it.parked || it.retry_at > now);
    act("resume", () => resumed(wasHeldUp));
  }

  async function resumed(wasHeldUp) {
    await refresh();
    if (!problem.hidden || !exists || (!wasHeldUp && !paused)) return "Any suspension has ended.";
    return paused ? `Any suspension has ended, but its turn is still ${PAUSES[paused.status].toLowerCase()}.` : "Resumed.";
  }

  function report(tone, words) {
    clearTimeout(clearing);
    fill(outcome, h(`span.${tone}`, prose(words)));
    if (tone in RESULT_TIMES) clearing = setTimeout(() => fill(outcome), RESULT_TIMES[tone]);
  }

  async function act(verb, done, details = {}) {
    report("muted", "…");
    const order = { ...query, group: group.value || null, seconds: Number(length.value) || null, ...details };
    const why = (error) => (error.status ? error.message : `No answer (${error.message}). It may have taken effect.`);
    await post(verb, order).then(async () => report("good", await done()), (error) => report("bad", why(error)));
    await refresh();
  }

  function skip(group, message, generation) {
    if (confirm(`The group ${group} will never get message ${message}. Skip it?`)) act("skip", () => "Skipped.", { group, message, generation });
  }

  async function showDeletedTopic() {
    const absent = { exists: false, groups: [] };
    fill(summary);
    readers.hidden = true;
    await Promise.all([showMessages(absent), showTurns(absent)]);
  }

  async function look() {
    const info = await get("channel", query).catch(async (error) => {
      if (error.status === 404) await showDeletedTopic();
      throw error;
    });
    [exists, seenGroups] = [info.exists, info.groups];
    fill(summary, origin(info), exists ? figures(info, now) : absence());
    fill(standing, groups(info, now, skip, paused));
    fill(group, h("option", { value: "" }, "Every group"), info.groups.map(({ name }) => h("option", { value: name }, name)));
    // A stream has no group to suspend, and an answer's text would go on.
    const isOnlyText = info.groups.length < (info.role === "outputs" ? 2 : 1);
    [readers.hidden, group.hidden, suspend.hidden, length.hidden] = [false, info.groups.length < 2, isOnlyText, isOnlyText];
    resume.hidden = (isOnlyText || !exists) && !info.is_suspended;
    await showMessages(info);
    const before = paused?.until;
    paused = (await dueTurns(query, info, await showTurns(info))).find(({ status }) => status in PAUSES);
    if (paused?.until !== before) fill(standing, groups(info, now, skip, paused));
  }

  /** One at a time, so that an older answer never replaces a newer. */
  function refresh() {
    refreshing = refreshing.then(look).then(() => "", (error) => error.message).then((words) => {
      fill(problem, prose(words));
      problem.hidden = !words;
    });
    return refreshing;
  }

  return (picture) => {
    now = picture.now;
    return refresh();
  };
}
