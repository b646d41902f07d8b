// The view is the URL's fragment, as in "#CAMPAIGN?client=go&status=fixed&page=2&item=FINDING".

import { createElement } from "./dom.js";

export const STATUSES = ["reproduces", "unconfirmed", "pending", "inconclusive", "closed", "fixed"];
const MAX_PAGE = 1e6;

export function readView() {
  const [campaign, query] = location.hash.slice(1).split("?");
  const { client = "", status, page, item = "" } = Object.fromEntries(new URLSearchParams(query));
  return {
    campaign,
    client,
    status: STATUSES.includes(status) ? status : "",
    page: Math.min(MAX_PAGE, Math.max(1, parseInt(page) || 1)),
    item,
  };
}

function formatView(changes) {
  const { campaign, ...parameters } = { ...readView(), ...changes };
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value && value !== 1)).toString();
  return `#${campaign}${query && `?${query}`}`;
}

/** Show the view with `changes`, as a new history entry. */
export const pushView = (changes) => location.assign(formatView(changes));

/** Correct the URL, with no history entry and no event. */
export const replaceView = (changes) => history.replaceState(null, "", formatView(changes));

export function createLink(changes, ...children) {
  const link = createElement("a", ...children);
  link.href = formatView(changes);
  return link;
}
