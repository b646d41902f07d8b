// The verdict banner. It shows a verdict only while the request that returned it is recent.

import { createDisclosure, createElement, getElement, setChildren } from "./dom.js";
import { describeEvidence } from "./evidence.js";
import { getRevision } from "./format.js";
import { createStep, describeReasons } from "./steps.js";
import { createLink } from "./view.js";

const MAX_AGE_MS = 10_000;
const EXPIRY_CHECK_INTERVAL_MS = 250;
const OUTAGE_STEP = { owner: "the cluster's operator", action: "bring the servers back", command: "forkhunt cluster status" };

let requestTime = null;

/** Either clock can hide an age: the monotonic one stops during a suspend, and the other can be set back. */
export const readClocks = () => [Date.now(), performance.now()];
const isExpired = (time) => readClocks().some((now, index) => now - time[index] > MAX_AGE_MS);

/** A build without debug information has only functions. The share is rounded down. */
function formatCoverage(coverage) {
  const unit = coverage.line_count ? "line" : "function";
  const share = Math.floor((1000 * coverage[`executed_${unit}_count`]) / coverage[`${unit}_count`]) / 10;
  return `${share.toFixed(1)}% of ${unit}s, ${coverage.is_growing ? "still reaching new code" : "no new code in the second half"}`;
}

function renderBanner(name, lines, campaignName = "", notes = []) {
  setChildren("campaign-name", campaignName);
  getElement("verdict").dataset.state = name;
  document.title = [name, campaignName, "forkhunt"].filter(Boolean).join(" · ");
  setChildren("verdict-name", name);
  setChildren("reasons", ...lines.map((line) => createElement("li", ...line)), ...notes.map((note) => createElement("li.note", ...note)));
}

/** Show `name`, which is not a verdict of the gate, in place of the last verdict. */
export function withdrawVerdict(name, message, details = "") {
  requestTime = null;
  // The menu of campaigns has verdicts too.
  if (!["no campaign", "loading"].includes(name)) getElement("campaign").hidden = true;
  const disclosure = createDisclosure("errors", "Errors by coordinator", createElement("pre", details));
  const step = name === "unavailable" ? createStep(OUTAGE_STEP) : "";
  renderBanner(name, [[message, step, details && disclosure]]);
}

const createItemLink = (id) => (id === "restricted" ? "an item of another client" : createLink({ item: id }, id));

/** Show `verdict`, which a request that was sent at `time` returned. */
export function renderVerdict(verdict, time) {
  requestTime = time;
  const lines = describeReasons(verdict.reasons);
  if (verdict.verdict === "clean") lines.push(["no divergence on these builds, no work left, and all minimums met"]);
  const notes = [];
  if (verdict.verdict !== "blocked") notes.push(...describeEvidence(verdict));
  if (verdict.over_budget_fork_count) {
    notes.push([`forks beyond the fault budget, which are no findings: ${verdict.over_budget_fork_count}`]);
  }
  if (verdict.dropped_hit_count) {
    notes.push([`hits that were not kept for reruns: ${verdict.dropped_hit_count}`]);
  }
  for (const { actor, reason, subject } of verdict.waivers) {
    notes.push([`waived by ${actor}: ${reason} `, subject === "restricted" ? "" : createElement("code", subject)]);
  }
  for (const { actor, reason, subject } of verdict.closures) {
    notes.push([`closed by ${actor}: `, createItemLink(subject), `: ${reason}`]);
  }
  if (verdict.closure_count > verdict.closures.length) {
    notes.push([`earlier closures that are not listed: ${verdict.closure_count - verdict.closures.length}`]);
  }
  renderBanner(verdict.verdict, lines, verdict.labels.name, notes);
  const builds = Object.entries(verdict.builds).flatMap(([client, digest]) => {
    const abbreviation = createElement("dd", createElement("code", getRevision(verdict.labels, client) || digest.slice(0, 16)));
    abbreviation.title = digest;
    const coverage = Object.hasOwn(verdict.coverage, client) ? formatCoverage(verdict.coverage[client]) : "";
    return [createElement("dt", client), abbreviation, createElement("dd.muted", coverage)];
  });
  setChildren("builds", ...builds);
  setChildren("updated", `Read at ${new Date(time[0]).toLocaleTimeString()}`);
  expireVerdict();
}

function expireVerdict() {
  if (requestTime && isExpired(requestTime)) {
    withdrawVerdict("unavailable", `no verdict was read in the last ${MAX_AGE_MS / 1000} seconds`);
  }
}

setInterval(expireVerdict, EXPIRY_CHECK_INTERVAL_MS);
