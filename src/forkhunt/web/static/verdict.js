// The verdict banner. It shows a verdict only while the request that returned it is recent.

import { createDisclosure, createElement, getElement, setChildren } from "./dom.js";
import { describeEvidence } from "./evidence.js";
import { getRevision } from "./format.js";
import { createLink } from "./view.js";

const MAX_AGE_MS = 10_000;
const EXPIRY_CHECK_INTERVAL_MS = 250;

let requestTime = null;

/** Either clock can hide an age: the monotonic one stops during a suspend, and the other can be set back. */
export const readClocks = () => [Date.now(), performance.now()];
const isExpired = (time) => readClocks().some((now, index) => now - time[index] > MAX_AGE_MS);

/** A build without debug information has only functions. The share is rounded down. */
function formatCoverage(coverage) {
  const unit = coverage.line_count ? "line" : "function";
  const share = Math.floor((1000 * coverage[`executed_${unit}_count`]) / coverage[`${unit}_count`]) / 10;
  return `${share.toFixed(1)}% of ${unit}s, ${coverage.is_growing ? "still" : "no longer"} growing`;
}

function renderBanner(name, lines, campaignName = "") {
  setChildren("campaign-name", campaignName);
  getElement("verdict").dataset.state = name;
  document.title = [name, campaignName, "forkhunt"].filter(Boolean).join(" · ");
  setChildren("verdict-name", name);
  setChildren("reasons", ...lines.map((line) => createElement("li", ...line)));
}

/** Show `name`, which is not a verdict of the gate, in place of the last verdict. */
export function withdrawVerdict(name, message, details = "") {
  requestTime = null;
  // The menu of campaigns has verdicts too.
  if (!["no campaign", "loading"].includes(name)) getElement("campaign").hidden = true;
  const disclosure = createDisclosure("errors", "Errors by coordinator", createElement("pre", details));
  renderBanner(name, [[message, details && disclosure]]);
}

function describeReason({ code, message, subject, item, command }, campaign) {
  const waiver = subject && `forkhunt findings waive ${subject} --campaign ${campaign} --reason TEXT`;
  const [label, step] = code === "inconclusive" ? ["Next: ", command] : ["An admin can accept it: ", waiver];
  return [item ? createLink({ item }, message) : message, step ? createElement("div.muted", label, createElement("code", step)) : ""];
}

const createItemLink = (id) => (id === "restricted" ? "an item of another client" : createLink({ item: id }, id));

/** Show `verdict`, which a request that was sent at `time` returned. */
export function renderVerdict(verdict, time) {
  requestTime = time;
  const lines = verdict.reasons.map((reason) => describeReason(reason, verdict.campaign));
  if (verdict.verdict === "clean") lines.push(["no divergence on these builds, no work left, and all minimums met"]);
  if (verdict.verdict !== "blocked") lines.push(...describeEvidence(verdict));
  if (verdict.over_budget_fork_count) {
    lines.push([`forks beyond the fault budget, which are no findings: ${verdict.over_budget_fork_count}`]);
  }
  if (verdict.dropped_hit_count) {
    lines.push([`hits that were not kept for reruns: ${verdict.dropped_hit_count}`]);
  }
  for (const { actor, reason, subject } of verdict.waivers) {
    lines.push([`waived by ${actor}: ${reason} `, subject === "restricted" ? "" : createElement("code", subject)]);
  }
  for (const { actor, reason, subject } of verdict.closures) {
    lines.push([`closed by ${actor}: `, createItemLink(subject), `: ${reason}`]);
  }
  if (verdict.closure_count > verdict.closures.length) {
    lines.push([`earlier closures that are not listed: ${verdict.closure_count - verdict.closures.length}`]);
  }
  renderBanner(verdict.verdict, lines, verdict.labels.name);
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
