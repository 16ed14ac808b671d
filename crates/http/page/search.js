// The channels whose names start with some text. A channel of just that name is found first, and the others shard by shard.
// The search for suspended channels also reads each shard's further pages. A walk is repeated for as long as the results are in sight.

import { get } from "./api.js";
import { card, fill, h, note, prose } from "./elements.js";
import { plural } from "./format.js";
import { listing, mayWait } from "./listing.js";

/** So many rows are shown at first, and the list of suspended channels grows by so many. */
const [ENOUGH, MORE] = [50, 500];
/** Between two walks through the shards, unless the last took longer. */
const REST = 5000;
/** Each second, at most so many rows are looked at again, of those that are no longer fresh. */
const CHECKS = 5;
const FRESH = 2000;

const byName = (a, b) => (a.role === "outputs") - (b.role === "outputs") || (a.name > b.name) - (a.name < b.name);

const suspendedGroups = ({ groups }) => groups.filter((group) => group.suspended_until);
/** Whether a suspended channel may be no more than a turn that waits. */
const mayOnlyWait = (channel) => suspendedGroups(channel).length > 0 && suspendedGroups(channel).every(mayWait);

/** Where to look, in order. Spaces around a name are more often pasted by accident than a part of it, so both are tried. */
function plan({ topic, name, suspended }, topics, isFirstWalk) {
  const variants = (...names) => [...new Set(names.map((it) => it || name))];
  const isFirst = (topic) => topic.role === "conversations";
  const all = topic ? [{ name: topic }] : [...topics].sort((a, b) => isFirst(b) - isFirst(a) || b.channels - a.channels);
  const pairs = (topics, names) => topics.flatMap((topic) => names.map((name) => ({ topic: topic.name, name })));
  if (suspended) {
    // The counts are some seconds old, so the first walk trusts them only for its order.
    const isLikely = (topic) => topic.suspended !== 0 || topic.is_incomplete;
    const prefixes = pairs([...all.filter(isLikely), ...all.filter((topic) => isFirstWalk && !isLikely(topic))], [name.trim()]);
    return { exact: [], prefixes: prefixes.map((question) => ({ ...question, suspended })) };
  }
  return {
    exact: pairs(all, variants(name.trim(), name)),
    // Outputs begin with their conversation's name, and are easily taken for it.
    prefixes: pairs(all.filter((topic) => topic.role !== "outputs" && !topic.is_surely_empty), variants(name.trim(), name.trimEnd())),
  };
}

export function search(main, query) {
  /** What has been found, with when it was last seen. Walks add to it, and checks keep it current. */
  const rows = new Map();
  let [outcome, progress, now, walkAt, most] = [null, 0, 0, 0, ENOUGH];
  // Turns that wait come last, and end no walk, so that they never push an operator's suspension out.
  const isMinor = (channel) => Boolean(query.suspended) && mayOnlyWait(channel);
  const inOrder = (a, b) => isMinor(a) - isMinor(b) || byName(a, b);
  const shown = (row) => (query.suspended && suspendedGroups(row).length ? { ...row, groups: suspendedGroups(row) } : row);
  const keyOf = ({ topic, name }) => JSON.stringify([topic, name]);

  function take(channels) {
    channels.forEach((channel) => rows.set(keyOf(channel), { ...channel, seenAt: Date.now() }));
    [...rows.values()].sort(inOrder).slice(most).forEach((row) => rows.delete(keyOf(row)));
  }

  function draw() {
    const { failure, silent, hasMore } = outcome ?? {};
    const gap = silent > 0 && `${plural(silent, "shard")} did not answer, so ${rows.size ? "there may be more" : "the channel may exist"}.`;
    const total = hasMore ? `There may be more.${query.suspended ? "" : " Type more of the name."}` : rows.size ? `${plural(rows.size, "channel")}.` : "No channel found.";
    const words = prose(outcome ? (failure && `The search failed: ${failure}`) || gap || total : `Looking: ${Math.floor(100 * progress)}%`);
    const [aside, body] = rows.size ? [note(words), listing([...rows.values()].sort(inOrder).map(shown), now)] : [null, h("p.empty", words)];
    const start = (query.name.trim() || !query.suspended) && [" that start with ", h("span.name", query.name.trim())];
    const title = h("h1", query.suspended ? "Suspended channels" : "Channels", start || null);
    const more = query.suspended && hasMore && h("button", { click: showMore }, "Show more");
    fill(main, title, card(`In ${query.topic || "all topics"}`, aside, body, more || null));
  }

  function showMore() {
    [most, outcome, progress] = [most + MORE, null, 0];
    if (walkAt !== Infinity) walkAt = 0;
    draw();
  }

  async function walk(topics) {
    const [{ exact, prefixes }, found, silent] = [plan(query, topics, !outcome), new Set(), new Set()];
    const [major, wanted] = [new Set(), most];
    let hasMore = false;
    // Any shard may have one of the first names, so a search by name leaves none out.
    const goesOn = () => (!query.suspended || major.size <= wanted) && main.isConnected;

    async function ask(question, isWanted = () => true) {
      const step = await get("search", question);
      const channels = step.channels.filter(isWanted);
      take(channels);
      channels.forEach((channel) => found.add(keyOf(channel)));
      channels.filter((channel) => !isMinor(channel)).forEach((channel) => major.add(keyOf(channel)));
      step.silent_shards.forEach((shard) => silent.add(shard));
      draw();
      return step;
    }

    async function readOn(question, page) {
      while (page && goesOn()) [page] = (await ask({ ...question, ...page })).further_pages;
    }

    for (const question of exact) if (goesOn()) await ask(question, ({ name }) => name === question.name);
    for (const [done, question] of prefixes.entries()) {
      for (let shard = 1; shard && goesOn(); ) {
        const step = await ask({ ...question, shard });
        await Promise.all(step.further_pages.map((page) => readOn(question, page)));
        [shard, hasMore] = [step.next_shard, hasMore || step.has_more];
        progress = (done + (shard ? (shard - 1) / step.shards : 1)) / prefixes.length;
      }
    }
    return { silent: silent.size, hasMore: hasMore || found.size > wanted };
  }

  /** A walk can take a minute, so the rows that have been seen longest ago are looked at by themselves. */
  async function check() {
    const stale = [...rows.values()].filter((row) => Date.now() - row.seenAt > FRESH).sort((a, b) => a.seenAt - b.seenAt);
    for (const row of stale.slice(0, CHECKS)) {
      // The walk reports a shard that does not answer.
      const channel = await get("channel", { topic: row.topic, name: row.name }).catch((error) => (error.status === 404 ? {} : row));
      if (channel.is_suspended || (channel.exists && !query.suspended)) take([channel]);
      else rows.delete(keyOf(row));
    }
  }

  return async (picture) => {
    now = picture.now;
    if (Date.now() >= walkAt) {
      walkAt = Infinity;
      const [began, wanted] = [Date.now(), most];
      walk(picture.topics).catch((error) => ({ failure: error.message })).then((end) => {
        [outcome, walkAt] = wanted === most ? [end, Date.now() + Math.max(REST, Date.now() - began)] : [null, 0];
        draw();
      });
    }
    await check();
    draw();
  };
}
