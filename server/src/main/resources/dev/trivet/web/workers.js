// Renders the utilization of the workers.

import { createElement, updateContent } from "./dom.js";

const MAX_LISTED_FAULT_COUNT = 5;

/**
 * Each resource's busy seconds in a worker's sample, one element for each device. The measured
 * `coreCount` changes, so two samples must be divided by the same one.
 */
const BUSY_SECONDS = {
  Disk: ({ counters }) => counters.disks.map((disk) => disk.busySeconds),
  Network: ({ counters }) => [counters.sent.busySeconds, counters.received.busySeconds],
  CPU: ({ counters }, coreCount) => [counters.cpuSeconds / coreCount],
};

let previousSamples = new Map();

const formatWorker = ({ nodeId, rack }) => (rack ? `${nodeId} (${rack})` : nodeId);

const formatPercent = (fraction) => `${Math.round(fraction * 100)}%`;

/** Returns the busiest device's share of the time since the previous sample, or null without two samples. */
function getUtilization(sample, getBusySeconds) {
  const previous = previousSamples.get(sample.nodeId);
  if (!sample.counters || !previous?.counters) return null;
  const before = getBusySeconds(previous, sample.coreCount);
  const busySeconds = Math.max(0, ...getBusySeconds(sample, sample.coreCount).map((now, i) => now - before[i]));
  return Math.min(1, (busySeconds * 1000) / (sample.timeMillis - previous.timeMillis));
}

/** While the rest wait for a straggler they are nearly idle, and it is busy only part of the time. */
const isOutlier = (load, median) => load > median + 0.4 || load > 4 * median + 0.15;

/** A stalled worker can still send heartbeats, and must not look idle. */
function describeFault(sample) {
  if (!sample.up) return "down";
  if (!sample.counters) return "no reply";
  return sample.degraded ? "degraded" : null;
}

function renderHeatMap(resource, samples) {
  const loads = samples.map((sample) => getUtilization(sample, BUSY_SECONDS[resource]));
  const measured = loads.filter((load) => load !== null).toSorted((a, b) => a - b);
  const median = measured[Math.floor(measured.length / 2)] ?? 0;
  const cells = samples.map((sample, i) => {
    const title = `${formatWorker(sample)}: ${describeFault(sample) ?? (loads[i] === null ? "measuring" : formatPercent(loads[i]))}`;
    const cell = createElement("div", { className: "cell", title });
    cell.style.setProperty("--load", formatPercent(loads[i] ?? 0));
    cell.classList.toggle("outlier", isOutlier(loads[i] ?? 0, median));
    cell.classList.toggle("down", describeFault(sample) !== null);
    return cell;
  });
  const caption = measured.length
    ? `median ${formatPercent(median)}, busiest ${cells[loads.indexOf(measured.at(-1))].title}`
    : "measuring";
  return createElement("div", {},
    createElement("h3", {}, resource),
    createElement("div", { className: "cells" }, ...cells),
    createElement("div", { className: "muted" }, caption));
}

/** Returns a summary for the header. */
export function showWorkers(samples) {
  updateContent("heat-maps", Object.keys(BUSY_SECONDS).map((name) => renderHeatMap(name, samples)));
  previousSamples = new Map(samples.map((sample) => [sample.nodeId, sample]));
  const faults = samples.filter(describeFault).map((sample) => `${formatWorker(sample)}: ${describeFault(sample)}`);
  const listed = faults.slice(0, MAX_LISTED_FAULT_COUNT).join(", ") + (faults.length > MAX_LISTED_FAULT_COUNT ? ", …" : "");
  return `${samples.filter((sample) => sample.up).length} of ${samples.length} workers up${listed && ` (${listed})`}`;
}
