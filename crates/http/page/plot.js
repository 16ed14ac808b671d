// A plot of the last few minutes, from zero. Where nothing is known the line has a hole.

import { card, h } from "./elements.js";
import { clock } from "./format.js";

const HEIGHT = 150;
const MARGIN = { left: 52, right: 6, top: 8, bottom: 20 };
const LEAST_SPAN = 60_000;
const LONGEST_STEP = 10_000;
const TONES = ["calm", "second", "third"];

/** The least round number above `most` whose half is round too. */
function ceiling(most) {
  const unit = 10 ** Math.floor(Math.log10(most));
  return unit * [1, 2, 3, 4, 6, 8, 10].find((factor) => unit * factor >= most);
}

/** `series` maps each line's name to its field in the points. */
export function plot(title, series, { history, now }, format, width) {
  const lines = Object.entries(series);
  const top = ceiling(Math.max(1, ...history.flatMap((point) => lines.map(([, field]) => point[field] ?? 0))));
  const start = Math.min(history[0]?.at ?? now, now - LEAST_SPAN);
  const x = (time) => MARGIN.left + ((width - MARGIN.left - MARGIN.right) * (time - start)) / (now - start);
  const y = (value) => MARGIN.top + (HEIGHT - MARGIN.top - MARGIN.bottom) * (1 - value / top);

  const levels = [0, top / 2, top].map((value) => [
    h("line", { x1: x(start), x2: x(now), y1: y(value), y2: y(value) }),
    h("text", { x: MARGIN.left - 6, y: y(value) + 4, "text-anchor": "end" }, format(value)),
  ]);
  const times = ["start", "middle", "end"].map((anchor, at) => {
    const time = start + ((now - start) * at) / 2;
    return h("text", { x: x(time), y: HEIGHT - 3, "text-anchor": anchor }, clock(time));
  });
  const paths = lines.map(([, field], line) => {
    const steps = history.map((point, at) => {
      if (point[field] == null) return "";
      const goesOn = history[at - 1]?.[field] != null && point.at - history[at - 1].at < LONGEST_STEP;
      return `${goesOn ? "L" : "M"}${x(point.at).toFixed(1)} ${y(point[field]).toFixed(1)}h0`;
    });
    return h(`path.${TONES[line]}`, { d: steps.join("") });
  });
  const keys = lines.map(([name, field], line) => h(`span.key.${TONES[line]}`, `${name} ${format(history.at(-1)?.[field])}`));
  const frame = { viewBox: `0 0 ${width} ${HEIGHT}`, role: "img", "aria-label": title };
  return card(title, keys, h("svg.plot", frame, levels, times, paths));
}
