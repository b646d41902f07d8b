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
  const builds = Object.entries(verdict.builds).map(([client, digest]) => `${client} ${digest.slice(0, 6)}`);
  return [verdict.verdict, builds.join(", "), formatLimit(spec) + (spec.seed ? `, seed ${spec.seed}` : ""), formatDate(start)].join(" · ");
}

export function formatLocation({ function: name, file, line }) {
  return file ? `${name} at ${file}${line ? `:${line}` : ""}` : name;
}
