import { drawChart } from "./chart.js";

const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const CHART_DURATION_MS = 120_000;
const MAX_DATA_AGE_MS = 30_000;
const TARGET_P99_MS = 3;
const HEALTH_LEVELS = ["failed", "unknown", "degraded", "good"];
const FLAGGED_REASONS = ["late_fill", "overfill"];

const samples = [];
let cluster;
let receiveTimeMs;

const getElement = (id) => document.getElementById(id);

/** Strings among the children become text nodes, so no value is interpreted as markup. */
function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function getNodeHealth(node, partition) {
  if (node.state === "down" && partition.state === "unknown") return "unknown";
  if (node.state === "down" || node.digest === "differs") return "failed";
  return node.state === "active" ? "good" : "degraded";
}

function getPartitionHealth(partition) {
  if (partition.state === "unknown") return "unknown";
  if (partition.state !== "accepting") return "failed";
  const isGood = partition.nodes.every((node) => getNodeHealth(node, partition) === "good");
  return isGood ? "good" : "degraded";
}

function showSummary(health, text) {
  Object.assign(getElement("summary"), { className: health, textContent: text });
}

function renderSummary(worstPartition) {
  const health = getPartitionHealth(worstPartition);
  showSummary(health === "good" && cluster.warnings.length ? "degraded" : health, cluster.summary);
  const items = cluster.warnings.map((warning) => createElement("li", {}, warning));
  getElement("warnings").replaceChildren(...items);
}

/** Uses the age that the monitor states, because its clock may differ from the browser's. */
function renderContext() {
  const nodes = cluster.partitions.flatMap((partition) => partition.nodes);
  const activeCount = nodes.filter((node) => node.state === "active").length;
  const ageSeconds = Math.floor((cluster.ageMs + performance.now() - receiveTimeMs) / 1000);
  getElement("context").textContent = [
    `Trading day ${cluster.tradingDay}`,
    `${activeCount} of ${nodes.length} nodes active`,
    `Data is ${ageSeconds} s old`,
  ].join(" · ");
}

/** The rates are sums over the partitions, and the p99 is the slowest partition's. */
function addSample() {
  const traffic = cluster.partitions.map((partition) => partition.traffic);
  const sumRates = (name) => traffic.reduce((sum, each) => sum + each[name], 0);
  const isKnown = cluster.partitions.every((partition) => partition.state !== "unknown");
  const p99Ms = Math.max(...traffic.map((each) => each.p99Micros ?? Infinity)) / 1000;
  samples.push({
    timeMs: cluster.timeMs,
    accepted: isKnown ? sumRates("acceptedRate") : null,
    rejected: isKnown ? sumRates("rejectedRate") : null,
    latency: isKnown && p99Ms > 0 ? p99Ms : null,
  });
  while (samples[0].timeMs < cluster.timeMs - CHART_DURATION_MS) samples.shift();
}

function renderLatency({ latency, accepted }) {
  const isWithinTarget = latency <= TARGET_P99_MS;
  const figure = getElement("p99");
  const verdict = getElement("p99-verdict");
  if (latency === null) {
    figure.textContent = accepted === null ? "unknown" : "no traffic";
    figure.className = verdict.textContent = "";
  } else {
    figure.textContent = Number.isFinite(latency) ? `≤ ${latency} ms` : "over 1 s";
    figure.className = isWithinTarget ? "good" : "failed";
    verdict.textContent = `${isWithinTarget ? "within" : "above"} the ${TARGET_P99_MS} ms target`;
  }
}

function renderFigures() {
  const latest = samples.at(-1);
  for (const name of ["accepted", "rejected"]) {
    getElement(name).textContent = latest[name]?.toLocaleString("en") ?? "unknown";
  }
  renderLatency(latest);
  const durationMs = CHART_DURATION_MS;
  drawChart(getElement("rate-chart"), samples, { series: ["accepted", "rejected"], durationMs });
  drawChart(getElement("p99-chart"), samples, {
    series: ["latency"],
    durationMs,
    unit: " ms",
    target: TARGET_P99_MS,
  });
}

function createNodeCard(node, partition) {
  const health = getNodeHealth(node, partition);
  const state = health === "unknown" ? "unknown" : node.state;
  const progress =
    node.state === "down"
      ? "no answer"
      : `lag ${node.lag.toLocaleString("en")}, digest ${node.digest}`;
  return createElement(
    "div",
    { className: `card node ${health}` },
    createElement("strong", {}, node.name),
    createElement("span", {}, node.leader && state === "active" ? "leader" : state),
    createElement("small", {}, progress),
    createElement("small", {}, node.detail),
  );
}

function createPartitionLink(partition, selected) {
  const health = getPartitionHealth(partition);
  const properties = {
    className: health,
    title: health,
    href: `#${partition.partition}`,
    ariaCurrent: partition === selected,
  };
  return createElement("a", properties, partition.partition);
}

function createGroup(role, nodes, partition) {
  const cards = nodes.map((node) => createNodeCard(node, partition));
  const heading = createElement("h3", {}, role);
  return createElement("div", { className: "group" }, heading, ...cards);
}

function createEventItem(event) {
  const time = createElement("time", {}, new Date(event.timeMs).toLocaleString());
  return createElement("li", {}, time, event.text);
}

function createCount(label, value, isFlagged = false) {
  const figure = createElement("strong", {}, value.toLocaleString("en"));
  return createElement("li", { className: isFlagged ? "degraded" : "" }, `${label} `, figure);
}

function renderTrading(trading) {
  const counts = trading && [
    createCount("Venue confirmation", trading.venueConfirmation ? "on" : "off"),
    createCount("Open orders", trading.openOrders),
    createCount("Positions", trading.positions),
    createCount("Listed instruments", trading.listedInstruments),
    createCount("Stale prices", trading.stalePrices, trading.stalePrices > 0),
    createCount("Accounts beyond their limit", trading.accountsOverLimit, trading.accountsOverLimit > 0),
  ];
  getElement("trading").replaceChildren(...(counts ?? [createElement("li", {}, "unknown")]));
  getElement("decisions").replaceChildren(
    ...Object.entries(trading?.decisionCounts ?? {}).map(([reason, count]) =>
      createCount(reason, count, FLAGGED_REASONS.includes(reason)),
    ),
  );
}

function renderCluster() {
  const getRank = (partition) => HEALTH_LEVELS.indexOf(getPartitionHealth(partition));
  const partitions = cluster.partitions.toSorted((left, right) => getRank(left) - getRank(right));
  const selected = cluster.partitions[parseInt(location.hash.slice(1))] ?? partitions[0];
  renderSummary(partitions[0]);
  getElement("partition-list").hidden = partitions.length === 1;
  getElement("partitions").replaceChildren(
    ...partitions.map((partition) => createPartitionLink(partition, selected)),
  );
  getElement("pipeline-title").textContent =
    partitions.length === 1 ? "Pipeline" : `Pipeline of partition ${selected.partition}`;
  const groups = Object.entries(Object.groupBy(selected.nodes, (node) => node.role));
  getElement("pipeline").replaceChildren(
    ...groups.map(([role, nodes]) => createGroup(role, nodes, selected)),
  );
  renderTrading(selected.trading);
  getElement("events").replaceChildren(...cluster.events.map(createEventItem));
}

async function refreshPage() {
  try {
    const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
    cluster = await (await fetch("status.json", { signal })).json();
    receiveTimeMs = performance.now();
    if (cluster.ageMs > MAX_DATA_AGE_MS) throw new Error("it has not polled the nodes recently");
    if (cluster.timeMs !== samples.at(-1)?.timeMs) {
      addSample();
      renderFigures();
      renderCluster();
      document.body.className = "";
    }
  } catch (error) {
    showSummary("unknown", `No current data from the monitor: ${error.message}`);
    document.body.className = "stale";
  }
  if (cluster) renderContext();
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

addEventListener("hashchange", () => {
  if (document.body.className !== "stale") renderCluster();
});
refreshPage();
