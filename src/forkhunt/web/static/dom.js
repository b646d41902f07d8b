// Builds elements. Strings only ever become text nodes, so no value can inject markup.

export const getElement = (id) => document.getElementById(id);

/** Return an element for `selector`, which is a tag with optional classes, as in "span.muted". */
export function createElement(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  element.append(...children);
  return element;
}

/** Replace the children of `id` only if they differ, which keeps the text selection and open menus.
 * A `details` element that the user has opened stays open, and the focus stays on its link or summary. */
export function setChildren(id, ...children) {
  const parent = getElement(id);
  const replacement = parent.cloneNode();
  replacement.append(...children);
  const opened = new Set([...parent.querySelectorAll("details[open]")].map((details) => details.dataset.key));
  for (const details of replacement.querySelectorAll("details")) details.open = opened.has(details.dataset.key);
  if (parent.isEqualNode(replacement)) return;
  const getFocusKey = (element) => element.href ?? element.parentElement.dataset.key;
  const focusKey = parent.contains(document.activeElement) && getFocusKey(document.activeElement);
  parent.replaceChildren(...replacement.childNodes);
  [...parent.querySelectorAll("a, summary")].find((element) => getFocusKey(element) === focusKey)?.focus({ preventScroll: true });
}

/** Fill the select element `id` from [value, label] pairs. */
export function setOptions(id, options, selectedValue) {
  setChildren(id, ...options.map(([value, label]) => new Option(label, value)));
  const select = getElement(id);
  if (select.value !== selectedValue) select.value = selectedValue;
}

/** Return a table. The columns from `firstNumericIndex` on are aligned right. */
export function createTable(headings, rows, firstNumericIndex = headings.length) {
  const createRow = (tag, cells) =>
    createElement("tr", ...cells.map((cell, index) => createElement(index < firstNumericIndex ? tag : `${tag}.number`, cell)));
  return createElement(
    "table",
    createElement("thead", createRow("th", headings)),
    createElement("tbody", ...rows.map((cells) => createRow("td", cells))),
  );
}

/** `key` identifies the element from one refresh to the next. */
export function createDisclosure(key, summary, ...children) {
  const details = createElement("details", createElement("summary", summary), ...children);
  details.dataset.key = key;
  return details;
}

/** Return nothing for an item without a ticket. The coordinator accepts only HTTP and HTTPS URLs. */
export function createTicketLink(url) {
  if (!url) return "";
  const link = Object.assign(createElement("a", url), { href: url, rel: "noreferrer", target: "_blank" });
  return createElement("div.muted", "Ticket: ", link);
}

export function createBadge(state, label = state) {
  const badge = createElement("span.badge", label.replaceAll("_", " "));
  badge.dataset.state = state;
  return badge;
}

export function createBar(fraction, label) {
  const bar = createElement("progress");
  bar.value = Math.min(1, fraction);
  bar.ariaLabel = label;
  return bar;
}

export function createStatistic(label, value, detail = "") {
  return createElement("div.statistic", createElement("span.muted", label), createElement("b", value), createElement("small", detail));
}
