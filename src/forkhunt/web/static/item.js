// One finding or report. The proxy exports its bundle and explains it; a coordinator does neither.

import { fetchJson, fetchResponse, resolvePath, summarizeError } from "./api.js";
import { createBadge, createElement, createTable, createTicketLink, getElement, setChildren } from "./dom.js";
import { formatCount, formatLabels, formatLocation, formatQuantity } from "./format.js";
import { createReportRow, getGateEffect } from "./reports.js";
import { createStep } from "./steps.js";
import { createLink } from "./view.js";

const hasProxy = location.protocol === "http:";
// The requested explanation. A minimization or a better form changes an item's `scenario`.
let explained = null;

export function clearItem() {
  explained = null;
  for (const id of ["item-summary", "explanation", "download-status"]) setChildren(id);
  getElement("download").hidden = true;
}

async function downloadBundle(id, campaign) {
  setChildren("download-status", "Exporting…");
  try {
    const link = createElement("a");
    link.href = URL.createObjectURL(await (await fetchResponse(`local/${id}/bundle?campaign=${campaign.id}`)).blob());
    link.download = `${id}.bundle`;
    link.click();
    URL.revokeObjectURL(link.href);
    setChildren("download-status");
  } catch (error) {
    setChildren("download-status", `The export failed: ${summarizeError(error)}`);
  }
}

function createFrame(path) {
  const frame = createElement("iframe");
  frame.title = "Explanation";
  frame.sandbox = "allow-same-origin";
  frame.src = resolvePath(path);
  frame.addEventListener("load", () => {
    const root = frame.contentDocument.documentElement;
    root.classList.add("embedded");
    new ResizeObserver(() => (frame.style.height = `${root.offsetHeight}px`)).observe(root);
  });
  return frame;
}

async function loadExplanation(id, campaign, scenario) {
  const request = (explained = { id, scenario });
  setChildren("explanation", createElement("p.empty", "Replaying the bundle on this machine. The first time can take a minute."));
  let content;
  try {
    content = [createFrame((await (await fetchResponse(`local/${id}/explanation?campaign=${campaign.id}`)).json()).page)];
  } catch (error) {
    const button = createElement("button", "Try again");
    button.addEventListener("click", () => loadExplanation(id, campaign, scenario));
    content = [createElement("pre.error", `No explanation: ${error.message}`), button];
  }
  if (explained === request) setChildren("explanation", ...content);
}

function describeLocations(locations) {
  const rows = locations.map((location) => [
    location.client + (location.is_reference ? " (does what the suspect does not)" : ""),
    createElement("code", formatLocation(location)),
    location.confidence,
  ]);
  return [
    createElement("h2", "Locations"),
    rows.length ? createTable(["Client", "Code", "Confidence"], rows) : createElement("p.muted", "No location is known."),
  ];
}

const createParentLink = (label, id) => (id ? createElement("p", label, createLink({ item: id }, id)) : "");

/** The verdict lists the closures on which it relies. */
function describeFix({ id, inconclusive_reasons: reasons }, verdict) {
  const closures = verdict.closures.filter(({ subject }) => subject === id);
  return [
    ...reasons.map((reason) => createElement("p", `Not shown to be fixed: ${reason}`)),
    ...closures.map(({ actor, reason }) => createElement("p", `Closed by ${actor}: ${reason}`)),
  ];
}

function describeFinding({ finding, cause }, verdict) {
  const facts = [
    finding.id,
    `height ${formatCount(finding.height)}`,
    formatQuantity(finding.hit_count, "hit"),
    `${formatCount(finding.atom_count)} atoms, minimized to ${formatCount(finding.minimized_atom_count)}`,
    cause.is_fork ? "a fork" : "a difference in execution",
  ];
  return [
    createElement("h3", finding.status ? createBadge(finding.status) : "", finding.summary),
    createElement("p.muted", facts.join(" · ")),
    createTicketLink(finding.ticket),
    ...describeFix(finding, verdict),
    createParentLink("Merged into ", finding.merged_into),
    ...describeLocations(finding.locations),
  ];
}

/** `summary` is set for a report on the campaign's builds, and `earlier` for one whose fix it tests. */
function describeReport({ id, report, ticket }, summary, earlier, verdict) {
  const [title, ...backtrace] = (report.minimized_message ?? report.message).split("\n");
  const effect = summary ? getGateEffect(summary) : earlier ? "found on other builds" : "does not concern this campaign's builds";
  return [
    createElement("h3", earlier ? createBadge(earlier.status) : "", createBadge(report.kind), title),
    createElement("p.muted", `${id} · a report, not a finding · ${effect}`),
    createTicketLink(ticket),
    ...(earlier ? describeFix(earlier, verdict) : []),
    createParentLink("It has the cause of ", summary?.merged_into),
    backtrace.length ? createElement("pre", backtrace.join("\n")) : "",
    ...(summary?.locations.length ? describeLocations(summary.locations) : []),
  ];
}

export async function updateItem(requestedId, campaign, signal) {
  const isReport = requestedId.startsWith("report-");
  const path = `${isReport ? "reports" : "findings"}/${encodeURIComponent(requestedId)}`;
  let detail;
  try {
    detail = await fetchJson(isReport ? path : `${path}?campaign=${campaign.id}`, signal);
  } catch (error) {
    if (error.status !== 404) throw error;
    setChildren("item-summary", createElement("p.empty", `${requestedId} does not exist, or your certificate does not show it.`));
    return;
  }
  const { reports, earlier_reports: earlierReports } = await fetchJson(`campaigns/${campaign.id}/reports`, signal);
  // The outage that made an export fail is over.
  if (getElement("item").classList.contains("stale")) setChildren("download-status");
  // A command must hold the coordinator's id, and never text from a link.
  const { id } = detail.finding ?? detail;
  const replay = `forkhunt replay ${id}.bundle${!isReport || detail.report.minimized_scenario ? " --minimized" : ""}`;
  const earlier = earlierReports.find((report) => report.id === id);
  const summary = reports.find((report) => report.id === id);
  const { status, is_tie: isTie } = detail.finding ?? earlier ?? {};
  // If the runs contradict a fix, the verdict gives another next step than a closure.
  const reason = [...campaign.verdict.reasons, ...campaign.verdict.blockers].find(({ item }) => item === id);
  const nextStep = reason?.command;
  const offersClosure = status === "inconclusive" && (!nextStep || /^forkhunt findings close /.test(nextStep));
  const commands = {
    "Export": `forkhunt findings export ${id}${detail.occurrences?.length > 1 ? ` --campaign ${campaign.id}` : ""}`,
    "Replay": replay,
    "Debug": `forkhunt debug ${id}.bundle`,
    "Find the commit": `forkhunt bisect ${id}.bundle --client NAME --good REV --bad REV --command COMMAND`,
    "Test a fix": `${replay} --builds campaign.toml`,
    ...(offersClosure ? { "Close (admin)": nextStep ?? `forkhunt findings close ${id} --campaign ${campaign.id} --reason TEXT` } : {}),
    ...(isTie || (earlier?.clients ?? summary?.suspects)?.length > 1 ? { "Name the culprit (admin)": `forkhunt findings blame ${id} BUILD --reason TEXT` } : {}),
    ...((detail.finding ?? detail).ticket ? {} : { "Link its ticket (admin)": `forkhunt findings link ${id} URL` }),
    ...(hasProxy ? {} : { "Explain": `forkhunt explain ${id}.bundle --html ${id}.html` }),
  };
  const commandRows = Object.entries(commands).flatMap(([label, command]) => [createElement("dt", label), createElement("dd", createElement("code", command))]);
  const labels = formatLabels((detail.finding ?? detail).labels);
  const symptomRows = reports.filter((report) => report.merged_into === id).map(createReportRow);
  setChildren(
    "item-summary",
    ...(isReport ? describeReport(detail, summary, earlier, campaign.verdict) : describeFinding(detail, campaign.verdict)),
    reason ? createStep(reason) : "",
    labels ? createElement("p.muted", `Found in ${labels}`) : "",
    ...(symptomRows.length ? [createElement("h2", "Reports with this cause"), ...symptomRows] : []),
    createElement("dl.commands", ...commandRows),
  );
  getElement("download").hidden = !hasProxy;
  getElement("download").onclick = () => downloadBundle(id, campaign);
  const scenario = isReport ? detail.report.minimized_scenario : detail.minimized.scenario;
  if (hasProxy && (explained?.id !== id || explained.scenario !== scenario)) loadExplanation(id, campaign, scenario);
}
