// The only way in which the page makes elements. A string is always text and never markup, since names and bodies
// come from anyone who may send.

/** `h("p.note", {title}, "text", child)`. The attribute `click` is a function that handles clicks. */
export function h(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const isDrawn = ["svg", "path", "line", "text"].includes(tag);
  const element = document.createElementNS(`http://www.w3.org/${isDrawn ? "2000/svg" : "1999/xhtml"}`, tag || "div");
  element.classList.add(...classes.filter(Boolean));
  if (children[0]?.constructor === Object) {
    for (const [name, value] of Object.entries(children.shift())) {
      if (name === "click") element.onclick = value;
      else if (value !== false) element.setAttribute(name, value);
    }
  }
  element.append(...present(children));
  return element;
}

const present = (children) => children.flat(2).filter((child) => child != null && child !== false);

/** Changes only what differs, so that a refresh takes nobody's selection, focus, scrolling or click. */
export function fill(parent, ...children) {
  const wanted = present(children).map((child) => (child instanceof Node ? child : new Text(child)));
  wanted.forEach((child, at) => {
    const old = parent.childNodes[at];
    if (!old) parent.append(child);
    else if (!old.cloneNode().isEqualNode(child.cloneNode())) old.replaceWith(child);
    else if (old instanceof Element && old !== child) {
      // An element that looks the same may now stand for something else, so it takes the new handler.
      old.onclick = child.onclick;
      fill(old, [...child.childNodes]);
    }
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

export function card(title, aside, ...body) {
  return h("section.card", { "aria-label": title }, h(".row", h("h2", title), aside), ...body);
}

/** Each column is its head, its classes, and what it shows of a row. */
export function table(columns, rows) {
  const head = h("tr", columns.map(([name, classes]) => h(`th.${classes}`, name)));
  const line = (row) => h("tr", columns.map(([name, classes, cell]) => h(`td.${classes}`, { "data-head": name }, cell(row))));
  return h(".scroll", h("table", h("thead", head), h("tbody", rows.map(line))));
}

export const pill = ([tone, text]) => h(`span.pill.${tone}`, text);
export const note = (...text) => h("span.note", ...text);
/** A node's words, in which commands stand between backticks. */
export const prose = (text) => text.split(/`([^`]+)`/).map((part, at) => (at % 2 ? h("code", part) : part));
export const figure = (name, value, remark, tone = "") =>
  h(".card.figure", h("span", name), h(`b.${tone}`, value), h("span", remark));
