// What a verdict is worth: the size of its search, and the changed functions that never ran.

import { createDisclosure, createElement } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";

function describeSearch({ scenario_count: count, core_hours: hours, state_count: total, late_scenario_count: lateCount, late_state_count: gain }) {
  const late = `in the last ${formatQuantity(lateCount, "scenario")}`;
  let trend = gain ? `still reaching new states: ${formatCount(gain)} of ${formatCount(total)} ${late}` : `no new state ${late}`;
  if (gain === null) trend = "too short, or without guidance, to tell whether states were still new";
  return [`searched: ${formatQuantity(count, "scenario")} in ${hours >= 100 ? formatCount(Math.round(hours)) : +hours.toPrecision(3)} core-hours; ${trend}`];
}

function describeChanges(client, changes) {
  const { changed_count: changedCount, unexecuted_count: unexecutedCount, unexecuted, unavailable_reason: reason } = changes;
  if (reason) return [`changes of ${client}: unknown: ${reason}`];
  const amount = changedCount ? formatQuantity(changedCount, "function") : "no function";
  const text = `changes of ${client}: ${amount} since ${changes.base_build} of ${changes.base_campaign}`;
  if (!unexecutedCount) return [changedCount ? `${text}; each one ran` : text];
  const rows = unexecuted.map((item) => createElement("div", createElement("code", item.function), ` ${item.file ?? ""}`));
  if (unexecutedCount > rows.length) rows.push(createElement("div.muted", "forkhunt coverage lists the others."));
  return [text, createDisclosure(`changes-${client}`, `${formatCount(unexecutedCount)} never ran`, ...rows)];
}

/** Return the children of one line of the banner for the search, and of one for each build. */
export function describeEvidence({ search, changes }) {
  if (!search?.scenario_count) return [];
  return [describeSearch(search), ...Object.entries(changes).map(([client, item]) => describeChanges(client, item))];
}
