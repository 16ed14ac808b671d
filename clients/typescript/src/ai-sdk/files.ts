/** Gets the SDK's files through JSON, which keeps neither bytes nor URLs. Both functions pass any other item on. */

import { isObject } from "./content.js";

export function storable<Item extends object>(item: Item): Item {
  if (!("data" in item && isObject(item.data) && item.data.type === "data")) return item;
  const { data } = item.data;
  if (typeof data === "string") return item;
  return { ...item, data: { type: "data", data: Buffer.from(data as Uint8Array).toString("base64") } };
}

export function revived<Item extends object>(item: Item): Item {
  if (!("data" in item && isObject(item.data) && item.data.type === "url")) return item;
  return { ...item, data: { ...item.data, url: new URL(item.data.url as string) } };
}
