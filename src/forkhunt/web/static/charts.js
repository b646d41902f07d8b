// The charts of throughput and coverage.

import { createElement, setChildren } from "./dom.js";
import { formatCompact, formatCount, formatDuration } from "./format.js";

const WIDTH = 400;
const HEIGHT = 112;
const PLOT = { left: 38, right: 396, top: 8, bottom: 92 };

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

/** Return a round number that is at least `value`, and whose half is round too. */
function getAxisMaximum(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value || 1));
  return magnitude * [1, 2, 3, 4, 6, 8, 10].find((factor) => factor * magnitude >= value);
}

/** `points` are [seconds, value] pairs in order of time. */
function createChart(title, headline, points, duration) {
  const heading = createElement("div.chart-heading", createElement("h2", title), createElement("b", headline));
  if (!points.length) return createElement("figure", heading, createElement("p.empty", "Too few units have finished."));
  const maximum = getAxisMaximum(Math.max(...points.map(([, value]) => value)));
  const getX = (time) => PLOT.left + ((PLOT.right - PLOT.left) * time) / duration;
  const getY = (value) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * value) / maximum;
  const line = "M" + points.map(([time, value]) => `${getX(time)},${getY(value)}`).join("L");
  const axes = [[0, "start"], [0.5, "middle"], [1, "end"]].flatMap(([fraction, anchor]) => {
    const y = getY(fraction * maximum);
    return [
      createShape("line", { x1: PLOT.left, x2: PLOT.right, y1: y, y2: y }),
      createShape("text", { x: PLOT.left - 6, y: y + 3.5, "text-anchor": "end" }, formatCompact(fraction * maximum)),
      createShape("text", { x: getX(fraction * duration), y: HEIGHT - 4, "text-anchor": anchor }, formatDuration(fraction * duration)),
    ];
  });
  const markers = points.map(([time, value]) =>
    createShape("circle", { cx: getX(time), cy: getY(value), r: 4 }, createShape("title", {}, `${formatCompact(value)} at ${formatDuration(time)}`)),
  );
  const svg = createShape(
    "svg",
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": `${title} over time` },
    ...axes,
    createShape("path", { class: "area", d: `${line}V${PLOT.bottom}H${getX(points[0][0])}Z` }),
    createShape("path", { class: "line", d: line }),
    ...markers,
  );
  return createElement("figure", heading, svg);
}

export function renderTimeline({ bucket_width_s: width, buckets, feature_count: featureCount }, isSettled) {
  const duration = buckets.length * width;
  // The last bucket is partial, and those before it can wait for their units. Either would look like a decline.
  const complete = buckets.slice(0, buckets.slice(0, -1).findLastIndex((bucket) => bucket.open_unit_count === 0) + 1);
  // A short campaign has no other buckets.
  const finished = isSettled && complete.length < 2 ? buckets : complete;
  const createRateChart = (title, key) => {
    const points = finished.map((bucket, index) => [(index + 0.5) * width, bucket[key] / width]);
    return createChart(title, points.length ? formatCompact(points.at(-1)[1]) : "", points, duration);
  };
  let covered = 0;
  const coverage = buckets.map((bucket, index) => [(index + 1) * width, (covered = Math.max(covered, bucket.feature_count))]);
  setChildren(
    "timeline",
    createRateChart("Scenarios a second", "scenario_count"),
    createRateChart("Deliveries a second", "delivery_count"),
    createChart("Coverage features", formatCount(featureCount), coverage, duration),
  );
}
