// The channels whose names start with some text. A channel of just that name is found at once, and the others shard by shard.

import { get } from "./api.js";
import { card, fill, h, note } from "./elements.js";
import { plural } from "./format.js";
import { listing } from "./listing.js";

const ENOUGH = 50;

export function search(main, query) {
  const found = new Map();
  let [status, now] = ["Looking…", null];

  function draw() {
    const channels = [...found.values()].sort((a, b) => (a.name < b.name ? -1 : 1)).slice(0, ENOUGH);
    const body = channels.length ? listing(channels, now) : h("p.empty", "No channel found.");
    fill(main, h("h1", "Channels that start with ", h("span.name", query.name)), card(`In ${query.topic}`, note(status), body));
  }

  async function walk() {
    const exact = await get("channel", query).catch((error) => (error.status < 500 ? Promise.reject(error) : {}));
    if (exact.exists) found.set(exact.name, exact);
    let [shard, hasMore, silent] = [1, false, 0];
    while (shard && found.size <= ENOUGH && main.isConnected) {
      draw();
      const step = await get("search", { ...query, shard });
      step.channels.forEach((channel) => found.set(channel.name, channel));
      [shard, hasMore, silent] = [step.next_shard, hasMore || step.has_more, silent + step.silent_shards];
      status = `Looking: ${Math.floor((100 * (shard - 1)) / step.shards)}%`;
    }
    const end = hasMore || found.size > ENOUGH ? "There may be more. Type more of the name." : `${plural(found.size, "channel")}.`;
    return silent ? `${end} ${plural(silent, "shard")} did not answer.` : end;
  }

  return (picture) => {
    const isFirst = now == null;
    now = picture.now;
    if (!isFirst) return;
    walk().catch((error) => error.message).then((end) => {
      status = end;
      draw();
    });
  };
}
