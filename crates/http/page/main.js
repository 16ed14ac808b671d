// Chooses the view by the address, and gives it a new picture of the cluster each second while the tab is in sight.

import { get, parseToken, token } from "./api.js";
import { channel } from "./channel.js";
import { lossOfContact } from "./contact.js";
import { fill, h, prose } from "./elements.js";
import { link } from "./listing.js";
import { overview, verdict } from "./overview.js";
import { search } from "./search.js";

const PERIOD = 1000;
/** The node answers from memory, so after this long it is frozen or out of reach. The page goes on waiting. */
const SILENCE = 2500;
const SILENT = "it is frozen, or out of reach";
/** A picture that is so much overdue waits for some node or shard, and no longer shows that all is well. */
const OVERDUE = 1500;
/** A picture that has not changed for so long is no longer believed. */
const OLD = 15_000;
const [badge, finder, stale, enter, leave, refusal] =
  ["verdict", "search", "stale", "enter", "leave", "refusal"].map((id) => document.getElementById(id));

let [show, picture, changedAt] = [null, null, 0];

/** Passes over pictures while a view is busy, so that a slow view holds up no news of the cluster. */
function unlessBusy(view) {
  let isBusy = false;
  return async (picture) => {
    if (isBusy) return;
    isBusy = true;
    await Promise.resolve(picture).then(view).catch(reportError);
    isBusy = false;
  };
}

function route() {
  const [view, query] = location.hash.slice(1).split("?");
  const given = new URLSearchParams(query);
  // A new element, so that what the last view still awaits lands nowhere.
  const main = h("main");
  document.querySelector("main").replaceWith(main);
  // Whatever the node makes of a token, there is a way back to the form.
  leave.hidden = !token.get();
  if (!enter.hidden) return;
  const open = new Map([["channel", channel], ["search", search]]).get(view) ?? overview;
  const [topic, name] = [given.get("topic") ?? (open === search ? "" : "default"), given.get("name") ?? ""];
  const suspended = open === search && given.has("suspended");
  [finder.elements.suspended.checked, finder.elements.name.required] = [suspended, !suspended];
  if (open === search) {
    finder.elements.name.value = name;
    offerTopics(topic);
  }
  show = unlessBusy(open(main, { topic, name, ...(suspended && { suspended }) }));
  if (picture) show(picture);
}

function signOut(why) {
  fill(refusal, token.get() && prose(why));
  token.forget();
  [picture, enter.hidden, document.title] = [null, false, "Runnel"];
  [badge, finder, stale].forEach((element) => (element.hidden = true));
  route();
  enter.elements.token.focus();
}

function announce([tone, words]) {
  [badge.className, badge.textContent, badge.hidden] = [`pill ${tone}`, words, false];
  document.title = `${words} · Runnel`;
}

function offerTopics(chosen) {
  const choice = finder.elements.topic;
  const names = new Set(["", ...(picture?.topics ?? []).map(({ name }) => name), chosen]);
  fill(choice, [...names].map((name) => h("option", { value: name }, name || "All topics")));
  if (choice.value !== chosen) choice.value = chosen;
}

function warn(why) {
  if (!enter.hidden) return;
  announce(["muted", "Unknown"]);
  fill(stale, lossOfContact(why, picture));
  stale.hidden = false;
}

async function refresh() {
  const sent = token.get();
  // The first picture takes a survey, which may be slow.
  const watchdog = picture && setTimeout(() => warn(SILENT), SILENCE);
  try {
    const next = await get("cluster").finally(() => clearTimeout(watchdog));
    if (!enter.hidden) return;
    if (next.now !== picture?.now) changedAt = Date.now();
    if (Date.now() - changedAt > OLD) throw new Error("it has no news of the cluster");
    const isRestored = picture && next.cluster !== picture.cluster;
    picture = next;
    if (isRestored) route();
  } catch (error) {
    // The answer to an earlier token says nothing of the present one.
    if (token.get() !== sent) return;
    if (error.status === 401 || error.status === 403) return signOut(error.message);
    return warn(error.name === "TimeoutError" ? SILENT : error.message);
  }
  const isOverdue = Date.now() - changedAt > picture.period + OVERDUE;
  const [tone, words] = verdict(picture);
  announce(tone === "good" && isOverdue ? ["muted", "Checking"] : [tone, words]);
  [stale.hidden, finder.hidden] = [true, false];
  offerTopics(finder.elements.topic.value);
  show(picture);
}

finder.addEventListener("submit", (event) => {
  event.preventDefault();
  const wanted = link("search", Object.fromEntries(new FormData(finder)));
  if (location.hash === wanted) route();
  else location.hash = wanted;
});
finder.elements.suspended.addEventListener("change", ({ target }) => (finder.elements.name.required = !target.checked));
enter.addEventListener("submit", (event) => {
  event.preventDefault();
  const { text, flaw } = parseToken(enter.elements.token.value);
  enter.reset();
  fill(refusal, flaw);
  if (flaw) return enter.elements.token.focus();
  token.set(text);
  enter.hidden = true;
  route();
});
leave.addEventListener("click", () => signOut(""));
addEventListener("hashchange", route);

route();
announce(["muted", "Checking"]);
for (;;) {
  const pause = new Promise((resolve) => setTimeout(resolve, PERIOD));
  if (enter.hidden && !document.hidden) await refresh().catch(reportError);
  // A hidden tab asks nothing, so its title must not go on saying that all is well.
  if (document.hidden) document.title = "Runnel";
  await pause;
}
