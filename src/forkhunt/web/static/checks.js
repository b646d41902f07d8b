// The panel for the checks of pull requests.

import { createBadge, createElement, createTable, getElement, setChildren } from "./dom.js";
import { formatCount, formatDate, formatDuration } from "./format.js";

const ITEM_STATUSES = {
  new: "new",
  base: "also in the base",
  undecided: "similar to a cause of the base",
  pending: "triage unfinished",
};

function formatReason({ message, owner, action }) {
  return owner ? `${message} (owner: ${owner}, to ${action})` : message;
}

function createOutcome({ items, reasons, verdict, finished_at: finishedAt }) {
  const causes = items.map(({ kind, clients, status, summary }) => {
    const title = clients.length ? `${kind} in ${clients.join(" or ")}` : kind;
    return `${title} (${ITEM_STATUSES[status]}): ${summary}`;
  });
  const messages = finishedAt !== null && verdict === "incomplete" ? reasons.map(formatReason) : [];
  return createElement("div", ...[...causes, ...messages].map((text) => createElement("div", text)));
}

function createRow(check) {
  const { spec } = check;
  return [
    createBadge(check.finished_at === null ? "running" : check.verdict),
    createElement("code", check.id),
    [check.actor, spec.change].filter(Boolean).join(", "),
    `${Object.keys(spec.builds).join(", ")} against ${check.base_name ?? spec.base}`,
    formatDate(check.started_at),
    createOutcome(check),
    `${formatDuration(check.budget_cpu_seconds)} of ${formatDuration(spec.budget_s)}`,
    formatCount(check.scenario_count),
  ];
}

export function renderChecks({ checks }) {
  const headings = ["Verdict", "Check", "Started by", "Builds", "Start", "Causes and reasons", "CPU time", "Scenarios"];
  getElement("checks").hidden = !checks.length;
  setChildren(
    "checks",
    createElement("h2", "Checks of pull requests"),
    createElement("div.scroll", createTable(headings, checks.map(createRow).reverse(), 6)),
  );
}
