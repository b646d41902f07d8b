// The panels of findings. The coordinator filters and pages, so the page never holds more than one page.

import { createBadge, createDisclosure, createElement, createTable, createTicketLink, getElement, setChildren, setOptions } from "./dom.js";
import { formatCount, formatLocation, formatQuantity } from "./format.js";
import { createReportLink, getGateEffect, listSuspects, selectRootReports } from "./reports.js";
import { STATUSES, createLink, pushView, readView, replaceView } from "./view.js";

const PAGE_LENGTH = 10;
const MAX_BLOCKERS_PER_CLIENT = 3;
const UNATTRIBUTED = "(unattributed)";

export function bindFindingControls() {
  const bindControl = (id, type, getChanges) =>
    getElement(id).addEventListener(type, ({ target }) => pushView(getChanges(target.value)));
  bindControl("client-filter", "change", (client) => ({ client, page: 1 }));
  bindControl("status-filter", "change", (status) => ({ status, page: 1 }));
  bindControl("previous-page", "click", () => ({ page: readView().page - 1 }));
  bindControl("next-page", "click", () => ({ page: readView().page + 1 }));
}

function formatQuery(parameters) {
  return `findings?${new URLSearchParams(Object.entries({ ...parameters, fold: true }).filter(([, value]) => value))}`;
}

/** Return the page that the URL names, or the last one if the list has become shorter. */
export async function fetchFindingPage(fetchPart) {
  const { client, status, page } = readView();
  const groups = await fetchPart(formatQuery({ client, status, offset: (page - 1) * PAGE_LENGTH, limit: PAGE_LENGTH }));
  const lastPage = Math.max(1, Math.ceil(groups.match_count / PAGE_LENGTH));
  if (page <= lastPage) return groups;
  replaceView({ page: lastPage });
  return fetchFindingPage(fetchPart);
}

function listClients({ reader_client: readerClient, counts }, campaign) {
  return readerClient ? [readerClient] : [...new Set([...Object.keys(campaign.spec.build_set.builds).sort(), ...Object.keys(counts)])];
}

function createFindingLink({ id, summary, ticket, locations: [location] }) {
  const link = createLink({ item: id }, summary);
  if (!location) return [link, createTicketLink(ticket)];
  return [link, createElement("div", createElement("code", formatLocation(location)), createElement("small", ` ${location.confidence} confidence`)), createTicketLink(ticket)];
}

function createFindingRow(finding, merged = []) {
  const mergedRows = merged.map((other) => createElement("div", createBadge(other.status), " ", createLink({ item: other.id }, other.summary)));
  return [
    createBadge(finding.status),
    finding.clients.join(finding.is_tie ? " or " : ", ") || UNATTRIBUTED,
    createElement(
      "div.message",
      ...createFindingLink(finding),
      merged.length ? createDisclosure(finding.id, `${merged.length} merged`, ...mergedRows) : "",
    ),
    formatCount(finding.height),
    formatCount(finding.campaign_hit_count),
    `${formatCount(finding.atom_count)} → ${formatCount(finding.minimized_atom_count)} atoms`,
  ];
}

export function renderFindings(groups, campaign) {
  const { reader_client: readerClient, match_count: matchCount, findings } = groups;
  const view = readView();
  const counts = new Map(Object.entries(groups.counts));
  const clients = listClients(groups, campaign);
  const createCount = (client, status) => {
    const count = counts.get(client)?.[status];
    return count ? createLink({ client, status, page: 1 }, createBadge(status, formatCount(count))) : createElement("span.muted", "0");
  };
  setChildren("findings-scope", readerClient ? `your certificate shows only those of ${readerClient}` : "clients finalized different values; by suspected client");
  const countRows = clients.map((client) => [createElement("b", client), ...STATUSES.map((status) => createCount(client, status))]);
  setChildren("finding-counts", createTable(["Client", ...STATUSES], countRows, 1));

  const clientOptions = [...new Set(["", ...clients, view.client])].map((client) => [client, client || "All clients"]);
  setOptions("client-filter", clientOptions, view.client);
  setOptions("status-filter", [["", "All statuses"], ...STATUSES.map((status) => [status, status])], view.status);
  const start = (view.page - 1) * PAGE_LENGTH;
  const end = start + findings.length;
  setChildren("page-range", findings.length ? `${formatCount(start + 1)}–${formatCount(end)} of ${formatCount(matchCount)}` : "");
  getElement("previous-page").disabled = start === 0;
  getElement("next-page").disabled = end >= matchCount;
  const rows = findings.map((finding) => createFindingRow(finding, groups.merged[finding.id]));
  const table = createTable(["Status", "Clients", "Finding", "Height", "Hits", "Minimized"], rows, 3);
  setChildren("finding-list", findings.length ? table : createElement("p.empty", "No findings."));
}

function createMoreLink(count, noun, changes, scrollTarget) {
  const link = createLink(changes, formatQuantity(count, `more ${noun}`));
  link.dataset.scrollTarget = scrollTarget;
  return count > 0 ? createElement("small", link) : "";
}

function createIdleBadge(counts, unverifiedReports, campaign) {
  const openCount = (counts.unconfirmed ?? 0) + (counts.pending ?? 0) + (counts.inconclusive ?? 0) + unverifiedReports.length;
  if (openCount) return createBadge("pending", `${formatCount(openCount)} not yet verified`);
  if (!campaign.statistics.scenario_count) return createBadge("", "not tested yet");
  return createBadge("", campaign.is_settled ? "nothing to fix" : "nothing found so far");
}

function createOwnerCard(client, counts, findings, reports, unverifiedReports, campaign) {
  const findingCount = counts.reproduces ?? 0;
  const shownReports = reports.slice(0, Math.max(1, MAX_BLOCKERS_PER_CLIENT - findings.length));
  const inconclusiveItems = campaign.verdict.reasons.filter(({ code, item, clients, same_cause_as: root }) => code === "inconclusive" && item && !root && clients.includes(client));
  // An item with several suspects can be another client's bug.
  const sharedCount = reports.filter((report) => listSuspects(report)?.length > 1).length + findings.filter((finding) => finding.is_tie).length;
  const ownCount = findingCount + reports.length - sharedCount;
  const badges = [
    ...(ownCount ? [createBadge("reproduces", `${formatCount(ownCount)} to fix`)] : []),
    ...(sharedCount ? [createBadge("pending", `${formatCount(sharedCount)} to check`)] : []),
  ];
  const formatLabel = (report) => (listSuspects(report)?.length > 1 ? ` in ${listSuspects(report).join(" or ")}: ` : " ");
  return createElement(
    "div.owner",
    createElement("h3", client, ...(badges.length ? badges : [createIdleBadge(counts, unverifiedReports, campaign)])),
    ...findings.map((finding) => createElement("div.message", ...createFindingLink(finding))),
    ...shownReports.map((report) => createElement("div.message.clamped", createBadge(report.kind), formatLabel(report), createReportLink(report))),
    ...inconclusiveItems.slice(0, MAX_BLOCKERS_PER_CLIENT).map(({ item, owner }) => createElement("div.message", createBadge("inconclusive"), " ", createLink({ item }, `the fix of ${item} waits for ${owner}`))),
    createMoreLink(findingCount - findings.length, "finding", { client, status: "reproduces", page: 1 }, "findings"),
    createMoreLink(reports.length - shownReports.length, "report", { client, page: 1 }, "reports"),
  );
}

/** Show, for each client, one item for each cause that keeps the builds from `clean`. */
export async function updateOwners(fetchPart, groups, { reports, earlier_reports: earlierReports }, campaign) {
  const blocking = selectRootReports(reports, campaign).filter((report) => getGateEffect(report) === "blocking");
  const listOwners = (report) => (groups.reader_client ? [groups.reader_client] : (listSuspects(report) ?? [UNATTRIBUTED]));
  const counts = new Map(Object.entries(groups.counts));
  const cards = [...new Set([...listClients(groups, campaign), ...blocking.flatMap(listOwners)])].map(async (client) => {
    const query = formatQuery({ client, status: "reproduces", limit: MAX_BLOCKERS_PER_CLIENT });
    const { findings } = counts.get(client)?.reproduces ? await fetchPart(query) : { findings: [] };
    const unverified = earlierReports.filter(({ status, clients }) => ["pending", "inconclusive"].includes(status) && clients.includes(client));
    return createOwnerCard(client, counts.get(client) ?? {}, findings, blocking.filter((report) => listOwners(report).includes(client)), unverified, campaign);
  });
  const all = await Promise.all(cards);
  const idle = all.filter((card) => card.childElementCount === 1);
  const createRow = (selector, row) => (row.length ? createElement(selector, ...row) : "");
  setChildren("owners", createElement("h2", "Who has to fix what"), createRow("div.owners", all.filter((card) => !idle.includes(card))), createRow("div.owners.idle", idle));
}
