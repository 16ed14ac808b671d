// What the page says when its own node does not answer.

import { h } from "./elements.js";
import { clock } from "./format.js";

const LINKS = 3;
const hostOf = (address) => address.slice(0, address.lastIndexOf(":"));
const isLoopback = (host) => /^(localhost|127\.[\d.]+|\[::1\])$/.test(host);

/** Where a node's console is, or null if it has none that this browser could reach. */
function consoleOf({ address, http_address }) {
  if (!http_address || http_address.endsWith(":0")) return null;
  const listened = hostOf(http_address);
  const host = ["0.0.0.0", "[::]"].includes(listened) ? hostOf(address) : listened;
  if (isLoopback(host) && !isLoopback(location.hostname)) return null;
  const url = h("a", { href: `${location.protocol}//${host}${http_address.slice(listened.length)}/${location.hash}` });
  return url.host && url.host !== location.host ? url.href : null;
}

/** `picture` is the last one that the node gave, if any. */
export function lossOfContact(why, picture) {
  const others = (picture?.nodes ?? []).map((node) => [node.id, consoleOf(node)]).filter(([, href]) => href);
  const links = others.slice(0, LINKS).map(([id, href], at) => [at ? " or " : " Try the console of ", h("a", { href }, `node ${id}`)]);
  return [
    `No answer from this node (${why}).`,
    picture && ` What is shown is from ${clock(picture.now)}.`,
    ...(links.length ? [...links, "."] : [" Try another node's console."]),
  ];
}
