// Polls the API, and passes each reply to its panel.

import { fetchJson, summarizeError } from "./api.js";
import { renderTimeline } from "./charts.js";
import { renderChecks } from "./checks.js";
import { getElement, setChildren, setOptions } from "./dom.js";
import { bindFindingControls, fetchFindingPage, renderFindings, updateOwners } from "./findings.js";
import { formatCampaign } from "./format.js";
import { clearItem, updateItem } from "./item.js";
import { renderFaults, renderNodes, renderProgress, renderUnknownNodes } from "./panels.js";
import { renderReports } from "./reports.js";
import { readClocks, renderVerdict, withdrawVerdict } from "./verdict.js";
import { createLink, pushView, readView, replaceView } from "./view.js";

const REFRESH_INTERVAL_MS = 2000;
// Each status takes the coordinator time for every set of builds that it has.
const MAX_LISTED_CAMPAIGNS = 50;
const MAX_LISTED_CHECKS = 20;

// Each refresh aborts the previous one, so a late reply cannot overwrite a newer one.
let controller = new AbortController();
let shownView = readView();
// The position in the campaign's page, to which the way back from an item returns.
let campaignScrollY = 0;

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

function showPanels(hasCampaign) {
  const { item } = readView();
  getElement("builds").hidden = !hasCampaign;
  getElement("details").hidden = !hasCampaign || Boolean(item);
  getElement("item").hidden = !hasCampaign || !item;
  getElement("nodes").hidden = hasCampaign && Boolean(item);
  setChildren("back", createLink({ item: "" }, "← Back to the campaign"));
}

/** Show the verdict of the campaign in the URL, or of the latest, and return that campaign. */
async function updateVerdict(signal) {
  const requestTime = readClocks();
  const { campaigns, previous } = await fetchJson(`campaigns?limit=${MAX_LISTED_CAMPAIGNS}`, signal);
  const requestedId = readView().campaign;
  if (requestedId && previous && !campaigns.some(({ id }) => id === requestedId)) {
    try {
      campaigns.unshift(await fetchJson(`campaigns/${encodeURIComponent(requestedId)}`, signal));
    } catch (error) {
      if (error.status !== 404) throw error;
    }
  }
  const campaign = requestedId ? campaigns.find(({ id }) => id === requestedId) : campaigns.at(-1);
  setOptions("campaign", campaigns.map((status) => [status.id, formatCampaign(status)]).reverse(), campaign?.id ?? "");
  getElement("campaign").hidden = !campaigns.length;
  if (!campaign) {
    showPanels(false);
    withdrawVerdict("no campaign", requestedId ? `${requestedId} does not exist` : "start one with: forkhunt campaign start FILE");
    return null;
  }
  // Otherwise a campaign on other builds could replace the one that the user is watching.
  if (!requestedId) replaceView({ campaign: (shownView.campaign = campaign.id) });
  showPanels(true);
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
    const name = error.status === 403 ? "no access" : "unavailable";
    withdrawVerdict(name, summarizeError(error), error.status === 503 ? error.message : "");
  }
  markStale("details", !campaign);
  const { item } = readView();
  if (!campaign) return markStale("item", true);
  if (item) return updatePanel("item", signal, () => updateItem(item, campaign, signal));
  const fetchPart = (name) => fetchJson(`campaigns/${campaign.id}/${name}`, signal);
  const groups = fetchFindingPage(fetchPart);
  const reports = fetchPart("reports");
  await Promise.all([
    updatePanel("timeline", signal, async () => renderTimeline(await fetchPart("timeline"), campaign.is_settled)),
    updatePanel("findings", signal, async () => renderFindings(await groups, campaign)),
    updatePanel("reports", signal, async () => renderReports(await reports, campaign)),
    updatePanel("checks", signal, async () => renderChecks(await fetchJson(`checks?limit=${MAX_LISTED_CHECKS}`, signal))),
    updatePanel("owners", signal, async () => updateOwners(fetchPart, await groups, await reports, campaign)),
  ]);
}

async function updateNodes(signal) {
  try {
    renderNodes(await fetchJson("nodes", signal));
  } catch {
    if (!signal.aborted) renderUnknownNodes();
  }
}

async function pollUntilAborted(signal, update) {
  while (!signal.aborted) {
    await update(signal);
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
  pollUntilAborted(signal, updateCampaign);
  // Probing a dead node takes seconds, which must not delay the verdict.
  pollUntilAborted(signal, updateNodes);
}

getElement("campaign").addEventListener("change", ({ target }) => pushView({ campaign: target.value, page: 1, item: "" }));
window.addEventListener("hashchange", () => {
  const view = readView();
  if (view.item !== shownView.item) clearItem();
  if (view.item && !shownView.item) campaignScrollY = scrollY;
  if (view.item && view.item !== shownView.item) scrollTo(0, 0);
  if (view.campaign !== shownView.campaign) {
    withdrawVerdict("loading", "");
    for (const id of ["owners", "timeline", "reports", "finding-counts", "finding-list"]) setChildren(id);
  }
  showPanels(view.campaign === shownView.campaign && !getElement("builds").hidden);
  if (shownView.item && !view.item && view.campaign === shownView.campaign) scrollTo(0, campaignScrollY);
  shownView = view;
  restartPolling();
});
document.addEventListener("click", ({ target }) => getElement(target.dataset?.scrollTarget)?.scrollIntoView());
// The browser would restore a position while the page is still hidden.
history.scrollRestoration = "manual";
document.addEventListener("visibilitychange", restartPolling);
bindFindingControls();
restartPolling();
