// Reports: whether each one blocks, which item lists it, and their panel.

import { createBadge, createDisclosure, createElement, createTable, createTicketLink, setChildren } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";
import { createLink, readView } from "./view.js";

const MAX_LISTED_REPORTS = 200;
// The most findings that a verdict lists.
const MAX_VERDICT_FINDINGS = 100;
const OCCURRENCE_LABELS = {
  client_failure_count: "Client failures",
  deviation_count: "Deviations",
  stall_count: "Stalls",
  lag_count: "Lag",
};
// In the order of display.
const GATE_EFFECTS = ["blocking", "waived", "not blocking"];

export function getGateEffect({ is_blocking: isBlocking, is_waived: isWaived }) {
  if (!isBlocking) return "not blocking";
  return isWaived ? "waived" : "blocking";
}

/** Return the reports that are no symptom of a finding that reproduces, or of another blocking report. */
export function selectRootReports(reports, campaign) {
  const blocking = reports.filter((report) => getGateEffect(report) === "blocking");
  const parentIds = new Set([...campaign.verdict.findings, ...blocking.map(({ id }) => id)]);
  const isTruncated = campaign.verdict.finding_count > MAX_VERDICT_FINDINGS;
  const isParent = (id) => parentIds.has(id) || (isTruncated && id?.startsWith("finding-"));
  return reports.filter((report) => !report.has_hidden_cause && !isParent(report.merged_into));
}

/** Return the clients that can be at fault, or null if the report names none. */
export const listSuspects = ({ client, suspects }) => (client ? [client] : suspects.length ? suspects : null);

export const createReportLink = ({ id, message }) => createLink({ item: id }, message.split("\n")[0]);

export function createReportRow(report) {
  return createElement(
    "div.report",
    createBadge(report.kind),
    createElement("b", ` ${listSuspects(report)?.join(" or ") ?? ""} (${getGateEffect(report)})`),
    createElement("div.message.clamped", createReportLink(report)),
    createTicketLink(report.ticket),
  );
}

function createEarlierRow(report) {
  return createElement(
    "div.report",
    createBadge(report.status),
    createElement("b", ` ${report.clients.join(" or ")} (${report.kind})`),
    createElement("div.message.clamped", createReportLink(report)),
    createTicketLink(report.ticket),
  );
}

/** Reports belong to builds, which campaigns can share. The counters belong to one campaign. */
export function renderReports({ reports: allReports, earlier_reports: earlierReports }, campaign) {
  const { client } = readView();
  const isSelected = (clients) => !client || !clients?.length || clients.includes(client);
  const reports = allReports.filter((report) => isSelected(listSuspects(report)));
  const roots = new Set(selectRootReports(allReports, campaign).filter((report) => isSelected(listSuspects(report))));
  const getRank = (report) => (roots.has(report) ? GATE_EFFECTS.indexOf(getGateEffect(report)) : GATE_EFFECTS.length);
  const listed = reports
    .toSorted((first, second) => getRank(first) - getRank(second) || first.kind.localeCompare(second.kind))
    .slice(0, MAX_LISTED_REPORTS);
  const rows = listed.map(createReportRow);
  const symptomRows = rows.splice(roots.size);
  if (symptomRows.length) {
    rows.push(createDisclosure("symptoms", `${formatQuantity(symptomRows.length, "report")} with the cause of another item`, ...symptomRows));
  }
  const unfixed = earlierReports.filter(({ status, clients }) => ["pending", "inconclusive", "closed"].includes(status) && isSelected(clients));
  const earlierRows = unfixed.slice(0, MAX_LISTED_REPORTS).map(createEarlierRow);
  const counts = Object.entries(OCCURRENCE_LABELS).map(([counter, label]) => [label, formatCount(campaign.statistics[counter])]);
  setChildren(
    "reports",
    createElement("h2", "Reports ", createElement("span", `${client ? `of ${client}, ` : ""}on these builds, from any campaign`)),
    rows.length ? createElement(client ? "div.scroll" : "div.scroll.limited", ...rows) : createElement("p.empty", "No reports."),
    reports.length > listed.length ? createElement("p.muted", `The first ${listed.length} of ${formatCount(reports.length)}.`) : "",
    ...(earlierRows.length ? [createElement("h2", "Reports of other builds ", createElement("span", "not shown to be fixed on these")), createElement("div.scroll.limited", ...earlierRows)] : []),
    createTable(["In this campaign", "Occurrences"], counts, 1),
    createElement("p.muted", "These counts cover only the search. Triage, small clusters and other campaigns add further reports."),
  );
}
