// Numbers and times in few characters.

const NONE = "–";
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const short = (number) => String(Number(number.toPrecision(number < 100 ? 2 : 3)));

export const count = (number) => (number == null ? NONE : number < 10 ? short(number) : compact.format(Math.round(number)));
export const plural = (number, noun) => `${number.toLocaleString("en")} ${noun}${number === 1 ? "" : "s"}`;
export const position = (it) => (it ? `${it.life}-${it.seq}` : NONE);
export const clock = (time) => new Date(time).toLocaleTimeString("en-GB");
export const date = (time) => new Date(time).toLocaleString("sv");

export function size(bytes) {
  const power = Math.floor(Math.log2(Math.max(bytes, 1)) / 10);
  return `${power ? short(bytes / 1024 ** power) : bytes} ${["B", "KiB", "MiB", "GiB", "TiB", "PiB"][power]}`;
}

export function latency(millis) {
  if (millis == null) return NONE;
  return millis < 1000 ? `${short(millis)} ms` : `${short(millis / 1000)} s`;
}

export function span(millis) {
  const seconds = Math.max(0, Math.floor(millis / 1000));
  if (seconds < 120) return `${seconds} s`;
  if (seconds < 7200) return `${Math.floor(seconds / 60)} min`;
  return seconds < 172800 ? `${Math.floor(seconds / 3600)} h` : `${Math.floor(seconds / 86400)} days`;
}
