// Chooses the view by the address, and gives it a new picture of the cluster each second while the tab is in sight.

import { get, token } from "./api.js";
import { channel } from "./channel.js";
import { fill, h } from "./elements.js";
import { clock } from "./format.js";
import { link } from "./listing.js";
import { overview, verdict } from "./overview.js";
import { search } from "./search.js";

const PERIOD = 1000;
/** A picture that has not changed for so long is no longer believed. */
const OLD = 15_000;
const [badge, finder, stale, enter, leave, refusal] =
  ["verdict", "search", "stale", "enter", "leave", "refusal"].map((id) => document.getElementById(id));

let [show, picture, changedAt] = [null, null, 0];

function route() {
  const [view, query] = location.hash.slice(1).split("?");
  const given = new URLSearchParams(query);
  // A new element, so that what the last view still awaits lands nowhere.
  const main = h("main");
  document.querySelector("main").replaceWith(main);
  if (!enter.hidden) return;
  const open = new Map([["channel", channel], ["search", search]]).get(view) ?? overview;
  show = open(main, { topic: given.get("topic") ?? "default", name: given.get("name") ?? "" });
  if (picture) show(picture);
}

function signOut(why) {
  refusal.textContent = token.get() ? why : "";
  token.forget();
  [picture, enter.hidden, document.title] = [null, false, "Runnel"];
  [badge, finder, stale, leave].forEach((element) => (element.hidden = true));
  route();
}

function announce([tone, words]) {
  [badge.className, badge.textContent, badge.hidden] = [`pill ${tone}`, words, false];
  document.title = `${words} · Runnel`;
}

function offerTopics(choice, topics) {
  const chosen = choice.value || [...topics].sort((a, b) => b.channels - a.channels)[0]?.name;
  fill(choice, topics.map(({ name }) => h("option", { value: name }, name)));
  if (choice.value !== chosen) choice.value = chosen;
}

async function refresh() {
  try {
    const next = await get("cluster");
    if (!enter.hidden) return;
    if (next.now !== picture?.now) changedAt = Date.now();
    if (Date.now() - changedAt > OLD) throw new Error("it has no news of the cluster");
    picture = next;
  } catch (error) {
    if (error.status === 401 || error.status === 403) return signOut(error.message);
    announce(["muted", "Unknown"]);
    const age = picture ? ` What is shown is from ${clock(picture.now)}.` : "";
    [stale.textContent, stale.hidden] = [`No answer from this node (${error.message}).${age} Try another's console.`, false];
    return;
  }
  announce(verdict(picture));
  [stale.hidden, finder.hidden, leave.hidden] = [true, false, !token.get()];
  offerTopics(finder.elements.topic, picture.topics);
  await show(picture);
}

finder.addEventListener("submit", (event) => {
  event.preventDefault();
  const wanted = link("search", Object.fromEntries(new FormData(finder)));
  if (location.hash === wanted) route();
  else location.hash = wanted;
});
enter.addEventListener("submit", (event) => {
  event.preventDefault();
  // A header can't hold anything else, and no token does.
  token.set(enter.elements.token.value.replace(/[^!-~]/g, ""));
  enter.reset();
  enter.hidden = true;
  route();
});
leave.addEventListener("click", () => signOut(""));
addEventListener("hashchange", route);

route();
for (;;) {
  const pause = new Promise((resolve) => setTimeout(resolve, PERIOD));
  if (enter.hidden && !document.hidden) await refresh().catch(reportError);
  await pause;
}
