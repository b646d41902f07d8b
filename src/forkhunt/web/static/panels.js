// The panels for progress, faults and nodes.

import { summarizeError } from "./api.js";
import { createBadge, createBar, createElement, createStatistic, setChildren } from "./dom.js";
import { formatCompact, formatCount, formatDate, formatDuration, formatLimit, formatQuantity, sumValues } from "./format.js";

// A date is shown without its year, and JavaScript cannot represent every later one.
const SECONDS_PER_YEAR = 365 * 86400;

const CLOSE_REASONS = {
  duration: "its duration is used up",
  scenarios: "all scenarios have run",
  core_hours: "its core-hours are used up",
  stopped: "an admin stopped it",
  failures: "its units failed",
};

// The number of live workers, or null if it is unknown.
let workerCount = null;

function createTimeLeft({ remaining_s: remaining, close_reason: closeReason, elapsed_s: elapsed, spec }) {
  if (closeReason !== null && remaining === null) return createStatistic("Time left", "none", CLOSE_REASONS[closeReason]);
  if (remaining === null) return createStatistic("Time left", "unknown", spec.scenario_limit || spec.duration_s || spec.core_hours ? "until units have finished" : "it runs until it is stopped");
  // The duration advances only while workers complete work, and triage follows it.
  const end = remaining > SECONDS_PER_YEAR ? "over a year" : `until ${formatDate(Date.now() / 1000 + remaining)}`;
  const detail = (elapsed || !spec.duration_s) && workerCount !== 0 ? `${end}, then triage` : "counted once workers search";
  return createStatistic("Time left", formatDuration(remaining), detail);
}

export function renderProgress(campaign) {
  const { spec, statistics, progress } = campaign;
  const limit = progress === null ? formatLimit(spec) : `${Math.floor(100 * progress)}% of ${formatLimit(spec)}`;
  const tasks = Object.entries(campaign.task_counts).map(([kind, count]) => `${formatCount(count)} ${kind}`);
  const activity = workerCount === 0 && !campaign.is_settled ? "waiting for workers" : campaign.activity;
  if (campaign.is_settled && tasks.length) tasks.push("none of which can change the verdict");
  setChildren(
    "progress",
    createElement("h2", createElement("span.activity", activity), createElement("span", `${limit} · `, createElement("code", campaign.id))),
    createElement(
      "div.statistics",
      createTimeLeft(campaign),
      createStatistic("Duration used", formatDuration(campaign.elapsed_s), `${formatDuration(campaign.unit_cpu_seconds)} of CPU time in search`),
      createStatistic("Scenarios", formatCount(statistics.scenario_count), `${formatCount(statistics.unique_scenario_count)} unique`),
      createStatistic("Deliveries", formatCompact(statistics.delivery_count), `${formatCount(statistics.height_count)} heights`),
      createStatistic("Tasks on these builds", formatCount(sumValues(Object.values(campaign.task_counts))), tasks.join(", ")),
    ),
    progress === null ? "" : createBar(progress, "Progress"),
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
  const sortCounts = (counts = {}) => Object.entries(counts).sort((first, second) => second[1] - first[1]);
  const createColumn = (title, ...list) => createElement("div", createElement("h2", title), createBarList(...list));
  const compared = new Map(Object.entries(statistics.compared_counts ?? {}));
  const sizes = Object.entries(statistics.node_count_histogram ?? {}).map(([size, count]) => [`${size} nodes`, count]);
  setChildren(
    "faults",
    createColumn("Faults that fired", sortCounts(statistics.fired_counts).filter(([action]) => action !== "submit"), "No fault has fired."),
    createColumn("Faults that did not fire", sortCounts(statistics.unfired_counts), "None."),
    createColumn("Heights compared with another build", Object.keys(spec.build_set.builds).map((client) => [client, compared.get(client) ?? 0])),
    createColumn("Scenarios by size", sizes, "No scenario has finished."),
  );
}

function createCard(name, badge, ...lines) {
  return createElement("div.node", createElement("b", name), badge, ...lines.map((line) => createElement("small", line)));
}

function createServerCard({ name, state, error, address, record_count: recordCount }) {
  const summary = state === "unavailable" ? (/no majority/i.test(error) ? summarizeError({ message: error }) : "Does not answer") : error;
  const card = createCard(name, createBadge(state), summary ?? `${formatCount(recordCount)} records`, address);
  card.title = error ?? "";
  return card;
}

export function renderNodes({ nodes }) {
  // Only a coordinator that reaches a majority reports its workers.
  const coordinators = nodes.filter((node) => node.worker_count !== null);
  workerCount = coordinators.length ? sumValues(coordinators.map((node) => node.worker_count)) : null;
  const executorCount = sumValues(coordinators.map((node) => node.executor_count));
  const fleet = workerCount === null
    ? createCard("fleet", createBadge("unknown"), "workers unknown")
    : createCard(
      "fleet",
      workerCount ? createBadge("ready") : createBadge("unavailable", "no workers"),
      formatQuantity(workerCount, "worker"),
      formatQuantity(executorCount, "executor"),
    );
  setChildren("nodes", createElement("h2", "Fleet and storage"), createElement("div.nodes", fleet, ...nodes.map(createServerCard)));
}

export const renderUnknownNodes = () => renderNodes({ nodes: [] });
