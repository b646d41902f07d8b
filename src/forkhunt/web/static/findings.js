// The findings panel. The coordinator filters and pages, so the page never holds more than one page.

import { createBadge, createElement, createTable, getElement, setChildren, setOptions } from "./dom.js";
import { formatCount } from "./format.js";

const PAGE_LENGTH = 10;
const STATUSES = ["reproduces", "unconfirmed", "pending", "inconclusive", "fixed"];

const query = { client: "", status: "", offset: 0, limit: PAGE_LENGTH };

export const getFindingQuery = () => new URLSearchParams(Object.entries(query).filter(([, value]) => value));

export function resetFindingQuery() {
  Object.assign(query, { client: "", status: "", offset: 0 });
}

export function bindFindingControls(refresh) {
  const bindControl = (id, type, getChange) =>
    getElement(id).addEventListener(type, ({ target }) => {
      Object.assign(query, getChange(target.value));
      refresh();
    });
  bindControl("client-filter", "change", (client) => ({ client, offset: 0 }));
  bindControl("status-filter", "change", (status) => ({ status, offset: 0 }));
  bindControl("previous-page", "click", () => ({ offset: Math.max(0, query.offset - PAGE_LENGTH) }));
  bindControl("next-page", "click", () => ({ offset: query.offset + PAGE_LENGTH }));
}

function createFindingRow(finding) {
  const identifier = finding.merged_into ? `${finding.id}, merged into ${finding.merged_into}` : finding.id;
  return [
    createBadge(finding.status),
    finding.clients.join(", ") || "unknown",
    createElement("div.message", finding.summary, createElement("code", identifier)),
    formatCount(finding.height),
    formatCount(finding.hit_count),
    `${formatCount(finding.atom_count)} → ${formatCount(finding.minimized_atom_count)}`,
  ];
}

export function renderFindings({ reader_client: readerClient, match_count: matchCount, findings, ...groups }, campaign) {
  const counts = new Map(Object.entries(groups.counts));
  const clients = readerClient ? [readerClient] : [...new Set([...Object.keys(campaign.spec.build_set.builds), ...counts.keys()])].sort();
  const createCount = (client, status) => {
    const count = counts.get(client)?.[status];
    return count ? createBadge(status, formatCount(count)) : createElement("span.muted", "0");
  };
  setChildren("findings-scope", readerClient ? `your certificate shows only those of ${readerClient}` : "by suspected client");
  const countRows = clients.map((client) => [createElement("b", client), ...STATUSES.map((status) => createCount(client, status))]);
  setChildren("finding-counts", createTable(["Client", ...STATUSES], countRows, 1));

  setOptions("client-filter", [["", "All clients"], ...clients.map((client) => [client, client])], query.client);
  setOptions("status-filter", [["", "All statuses"], ...STATUSES.map((status) => [status, status])], query.status);
  const end = query.offset + findings.length;
  setChildren("page-range", findings.length ? `${formatCount(query.offset + 1)}–${formatCount(end)} of ${formatCount(matchCount)}` : "");
  getElement("previous-page").disabled = query.offset === 0;
  getElement("next-page").disabled = end >= matchCount;
  const table = createTable(["Status", "Clients", "Finding", "Height", "Hits", "Atoms"], findings.map(createFindingRow), 3);
  setChildren("finding-list", findings.length ? table : createElement("p.empty", "No findings."));
}
