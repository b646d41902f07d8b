// Numbers and durations as text.

const exactFormat = new Intl.NumberFormat("en-US");
const compactFormat = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });

// The API leaves out a counter that is 0.
export const formatCount = (count = 0) => exactFormat.format(count);
export const formatCompact = (value = 0) => compactFormat.format(value);
export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
export const sumValues = (values) => values.reduce((total, value = 0) => total + value, 0);

export function formatDuration(duration) {
  const seconds = Math.round(duration);
  const parts = seconds >= 3600
    ? [[seconds / 3600, "h"], [(seconds % 3600) / 60, "m"]]
    : [[seconds / 60, "m"], [seconds % 60, "s"]];
  return parts.filter(([count]) => count >= 1).map(([count, unit]) => Math.floor(count) + unit).join(" ") || "0s";
}

const dateFormat = new Intl.DateTimeFormat(undefined, { month: "short", day: "numeric", hour: "2-digit", minute: "2-digit" });

export const formatDate = (seconds) => dateFormat.format(1000 * seconds);

export function formatLimit({ duration_s: duration, scenario_limit: scenarioLimit, core_hours: coreHours }) {
  if (coreHours) return formatQuantity(coreHours, "core-hour");
  return duration ? formatDuration(duration) : scenarioLimit ? formatQuantity(scenarioLimit, "scenario") : "no limit";
}

export function formatCampaign({ verdict, spec, started_at: start }) {
  const builds = Object.entries(verdict.builds).map(([client, digest]) => `${client} ${getRevision(verdict.labels, client) || digest.slice(0, 6)}`);
  const limit = formatLimit(spec) + (spec.seed ? `, seed ${spec.seed}` : "");
  return [verdict.labels.name, verdict.verdict, spec.build_set.protocol, builds.join(", "), limit, formatDate(start)].filter(Boolean).join(" · ");
}

export const getRevision = ({ revisions = {} }, build) => (Object.hasOwn(revisions, build) ? revisions[build] : "");

/** Return the campaign's name and the revisions of its builds, or "" without any. */
export function formatLabels({ name, revisions = {} }) {
  const builds = Object.entries(revisions).map(([build, revision]) => `${build}@${revision}`).join(", ");
  return name && builds ? `${name} (${builds})` : name || builds;
}

export function formatLocation({ function: name, file, line }) {
  return file ? `${name} at ${file}${line ? `:${line}` : ""}` : name;
}
