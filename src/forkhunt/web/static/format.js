// Numbers and durations as text.

const exactFormat = new Intl.NumberFormat("en-US");
const compactFormat = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });

// The API leaves out a counter that is 0.
export const formatCount = (count = 0) => exactFormat.format(count);
export const formatCompact = (value = 0) => compactFormat.format(value);
export const sumValues = (values) => values.reduce((total, value = 0) => total + value, 0);

export function formatDuration(duration) {
  const seconds = Math.round(duration);
  const parts = seconds >= 3600
    ? [[seconds / 3600, "h"], [(seconds % 3600) / 60, "m"]]
    : [[seconds / 60, "m"], [seconds % 60, "s"]];
  return parts.filter(([count]) => count >= 1).map(([count, unit]) => Math.floor(count) + unit).join(" ") || "0s";
}
