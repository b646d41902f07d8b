// The panels for progress, faults, reports and nodes.

import { createBadge, createBar, createElement, createStatistic, createTable, setChildren } from "./dom.js";
import { formatCompact, formatCount, formatDuration, sumValues } from "./format.js";

const MAX_LISTED_REPORTS = 50;
// Kind, label and the counter of occurrences, if there is one. The kinds that forbid `clean` are first.
const REPORT_KINDS = [
  ["nondeterminism", "Nondeterminism"],
  ["self_contradiction", "Self-contradictions"],
  ["client_failure", "Client failures", "client_failure_count"],
  ["deviation", "Deviations", "deviation_count"],
  ["stall", "Stalls", "stall_count"],
  ["lag", "Lag", "lag_count"],
];

export function renderProgress({ spec, statistics, ...campaign }) {
  const isOpen = campaign.close_reason === null;
  const phase = isOpen ? "running" : campaign.is_settled ? "finished" : "finishing";
  const fraction = spec.duration_s ? campaign.elapsed_s / spec.duration_s : (statistics.scenario_count ?? 0) / spec.scenario_limit;
  const limit = spec.duration_s ? formatDuration(spec.duration_s) : `${formatCount(spec.scenario_limit)} scenarios`;
  const hasLimit = Boolean(spec.duration_s ?? spec.scenario_limit);
  const progress = hasLimit ? `${Math.min(100, Math.floor(100 * fraction))}% of ${limit}` : "no limit";
  const tasks = Object.entries(campaign.task_counts).map(([kind, count]) => `${formatCount(count)} ${kind}`);
  setChildren(
    "progress",
    createElement(
      "div.statistics",
      createStatistic("Campaign", phase, isOpen ? progress : `${progress}; closed: ${campaign.close_reason}`),
      createStatistic("Duration used", formatDuration(campaign.elapsed_s), `${formatDuration(sumValues(Object.values(campaign.cpu_seconds)))} of CPU time`),
      createStatistic("Scenarios", formatCount(statistics.scenario_count), `${formatCount(statistics.unique_scenario_count)} unique`),
      createStatistic("Deliveries", formatCompact(statistics.delivery_count), `${formatCount(statistics.height_count)} heights`),
      createStatistic("Unfinished tasks", formatCount(sumValues(Object.values(campaign.task_counts))), tasks.join(", ")),
    ),
    hasLimit ? createBar(fraction, "Progress") : "",
    campaign.build_error ? createElement("p.error", campaign.build_error) : "",
  );
}

function createBarList(entries, emptyMessage) {
  if (!entries.length) return createElement("p.empty", emptyMessage);
  const maximum = Math.max(1, ...entries.map(([, count]) => count));
  const cells = entries.flatMap(([label, count]) => [
    createElement("span", label),
    createBar(count / maximum, label),
    createElement("span.number", formatCount(count)),
  ]);
  return createElement("div.bars", ...cells);
}

export function renderFaults({ spec, statistics }) {
  const faults = Object.entries(statistics.fired_counts ?? {}).sort((first, second) => second[1] - first[1]);
  const compared = new Map(Object.entries(statistics.compared_counts ?? {}));
  const sizes = Object.entries(statistics.node_count_histogram ?? {}).map(([size, count]) => [`${size} nodes`, count]);
  setChildren(
    "faults",
    createElement("h2", "Faults that fired"),
    createBarList(faults, "No fault has fired."),
    createElement("h2", "Heights compared with another build"),
    createBarList(Object.keys(spec.build_set.builds).map((client) => [client, compared.get(client) ?? 0])),
    createElement("h2", "Scenarios by size"),
    createBarList(sizes, "No scenario has finished."),
  );
}

export function renderReports(reports, { statistics }) {
  const groups = REPORT_KINDS.map(([kind]) => reports.filter((report) => report.kind === kind));
  const counts = REPORT_KINDS.map(([, label, counter], index) => [
    label,
    formatCount(groups[index].length),
    counter ? formatCount(statistics[counter]) : "",
  ]);
  const sorted = groups.flat().sort((first, second) => second.is_blocking - first.is_blocking);
  const rows = sorted.slice(0, MAX_LISTED_REPORTS).map(({ kind, client, message, id, is_blocking }) =>
    createElement(
      "div.report",
      createBadge(kind),
      createElement("b", ` ${client ?? ""}${is_blocking ? " (blocking)" : ""}`),
      createElement("div.message", message, createElement("code", id)),
    ),
  );
  setChildren(
    "reports",
    createElement("h2", "Other reports ", createElement("span", "not divergences")),
    createTable(["Kind", "Distinct", "Occurrences"], counts, 1),
    createElement("div.scroll.limited", ...rows),
    reports.length > rows.length ? createElement("p.muted", `The first ${rows.length} of ${formatCount(reports.length)}.`) : "",
  );
}

export function renderNodes({ nodes }) {
  const workerCount = sumValues(nodes.map((node) => node.worker_count ?? 0));
  const executorCount = sumValues(nodes.map((node) => node.executor_count ?? 0));
  const createCard = (name, badge, ...lines) =>
    createElement("div.node", createElement("b", name), badge, ...lines.map((line) => createElement("small", line)));
  const servers = nodes.map((node) =>
    createCard(node.name, createBadge(node.state), node.error ?? `${formatCount(node.record_count)} records`, node.error ? "" : node.address),
  );
  const fleet = createCard(
    "fleet",
    workerCount ? createBadge("ready") : createBadge("unavailable", "no workers"),
    `${formatCount(workerCount)} workers`,
    `${formatCount(executorCount)} executors`,
  );
  setChildren("nodes", createElement("h2", "Fleet and storage"), createElement("div.nodes", fleet, ...servers));
}
