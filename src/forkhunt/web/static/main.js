// Polls the API, and passes each reply to its panel.

import { renderTimeline } from "./charts.js";
import { getElement, setOptions } from "./dom.js";
import { bindFindingControls, getFindingQuery, renderFindings, resetFindingQuery } from "./findings.js";
import { renderFaults, renderNodes, renderProgress, renderReports } from "./panels.js";
import { readClocks, renderVerdict, withdrawVerdict } from "./verdict.js";

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 6000;

// Each refresh aborts the previous one, so a late reply cannot overwrite a newer one.
let controller = new AbortController();

async function fetchJson(path, signal) {
  const response = await fetch(`v1/${path}`, {
    cache: "no-store",
    signal: AbortSignal.any([signal, AbortSignal.timeout(REQUEST_TIMEOUT_MS)]),
  });
  const body = await response.json();
  signal.throwIfAborted();
  if (!response.ok) throw new Error(body.error);
  return body;
}

const markStale = (id, isStale) => getElement(id).classList.toggle("stale", isStale);

/** Run the asynchronous `update`, and mark the panel `id` as stale if it fails. */
async function updatePanel(id, signal, update) {
  try {
    await update();
    markStale(id, false);
  } catch {
    if (!signal.aborted) markStale(id, true);
  }
}

/** Show the verdict of the campaign in the URL, or of the latest, and return that campaign. */
async function updateVerdict(signal) {
  const requestTime = readClocks();
  const { campaigns } = await fetchJson("campaigns", signal);
  const requestedId = location.hash.slice(1);
  const campaign = requestedId ? campaigns.find(({ id }) => id === requestedId) : campaigns.at(-1);
  const options = campaigns.map(({ id, started_at: start }) => [id, `${id} · ${new Date(1000 * start).toLocaleString()}`]);
  setOptions("campaign", options.reverse(), campaign?.id ?? "");
  getElement("campaign").hidden = !campaigns.length;
  getElement("details").hidden = getElement("builds").hidden = !campaign;
  if (!campaign) {
    withdrawVerdict("no campaign", requestedId ? `${requestedId} does not exist` : "start one with: forkhunt campaign start FILE");
    return null;
  }
  // Otherwise a campaign on other builds could replace the one that the user is watching.
  if (!requestedId) history.replaceState(null, "", `#${campaign.id}`);
  renderVerdict(campaign.verdict, requestTime);
  renderProgress(campaign);
  renderFaults(campaign);
  return campaign;
}

async function updateCampaign(signal) {
  let campaign;
  try {
    campaign = await updateVerdict(signal);
  } catch (error) {
    if (signal.aborted) return;
    withdrawVerdict("unavailable", `the verdict cannot be read: ${error.message}`);
  }
  markStale("details", !campaign);
  if (!campaign) return;
  const fetchPart = (name) => fetchJson(`campaigns/${campaign.id}/${name}`, signal);
  await Promise.all([
    updatePanel("timeline", signal, async () => renderTimeline(await fetchPart("timeline"))),
    updatePanel("findings", signal, async () => renderFindings(await fetchPart(`findings?${getFindingQuery()}`), campaign)),
    updatePanel("reports", signal, async () => renderReports((await fetchPart("reports")).reports, campaign)),
  ]);
}

async function pollUntilAborted(signal, update) {
  while (!signal.aborted) {
    await update();
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
  }
}

function restartPolling() {
  controller.abort();
  if (document.hidden) {
    // A browser throttles or freezes the timers of a hidden page, which then could not expire a verdict.
    withdrawVerdict("paused", "the page does not refresh while it is hidden");
    return;
  }
  const { signal } = (controller = new AbortController());
  pollUntilAborted(signal, () => updateCampaign(signal));
  // Probing a dead node takes seconds, which must not delay the verdict.
  pollUntilAborted(signal, () => updatePanel("nodes", signal, async () => renderNodes(await fetchJson("nodes", signal))));
}

getElement("campaign").addEventListener("change", ({ target }) => (location.hash = target.value));
window.addEventListener("hashchange", () => {
  withdrawVerdict("loading", "");
  getElement("details").hidden = getElement("builds").hidden = true;
  resetFindingQuery();
  restartPolling();
});
document.addEventListener("visibilitychange", restartPolling);
bindFindingControls(restartPolling);
restartPolling();
