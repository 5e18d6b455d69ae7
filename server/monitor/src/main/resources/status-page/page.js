const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 5000;
const CHART_LENGTH = 60;
const HEALTH_LEVELS = ["failed", "degraded", "good"];

const samples = [];
let cluster;

const getElement = (id) => document.getElementById(id);

/** Strings among the children become text nodes, so no value is interpreted as markup. */
function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function getNodeHealth(node) {
  if (node.state === "down" || node.digest === "differs") return "failed";
  return node.state === "active" ? "good" : "degraded";
}

function getPartitionHealth(partition) {
  if (!partition.available) return "failed";
  return partition.nodes.every((node) => getNodeHealth(node) === "good") ? "good" : "degraded";
}

function showSummary(health, text) {
  Object.assign(getElement("summary"), { className: health, textContent: text });
}

function renderSummary(partitions) {
  const nodes = partitions.flatMap((partition) => partition.nodes);
  const activeCount = nodes.filter((node) => node.state === "active").length;
  const refusingCount = partitions.filter((partition) => !partition.available).length;
  const availability = refusingCount
    ? `Refusing requests in ${refusingCount} of ${partitions.length} partitions`
    : "Accepting requests";
  showSummary(
    getPartitionHealth(partitions[0]),
    `${availability}; ${activeCount} of ${nodes.length} nodes active`,
  );
}

function renderChart(id, values) {
  const maximum = Math.max(1, ...values.filter(Number.isFinite));
  const step = CHART_LENGTH / Math.max(1, values.length - 1);
  const points = values.map(
    (value, index) => `${index * step},${21 - 20 * Math.min(1, value / maximum)}`,
  );
  getElement(id).setAttribute("points", points.join(" "));
}

function formatLatency(micros) {
  if (micros === 0) return "no traffic";
  return Number.isFinite(micros) ? `≤ ${micros / 1000} ms` : "over 1 s";
}

/** The rate is the sum over the partitions, and the p99 is the slowest partition's. */
function addSample() {
  const traffic = cluster.partitions.map((partition) => partition.traffic);
  const rate = traffic.reduce((sum, each) => sum + each.rate, 0);
  const p99 = Math.max(...traffic.map((each) => each.p99Micros ?? Infinity));
  samples.push({ timeMs: cluster.timeMs, rate, p99 });
  samples.splice(0, samples.length - CHART_LENGTH);
  getElement("rate").textContent = rate.toLocaleString("en");
  getElement("p99").textContent = formatLatency(p99);
  renderChart("rate-chart", samples.map((sample) => sample.rate));
  renderChart("p99-chart", samples.map((sample) => sample.p99));
}

function createNodeCard(node) {
  const progress =
    node.state === "down"
      ? "no answer"
      : `lag ${node.lag.toLocaleString("en")}, digest ${node.digest}`;
  return createElement(
    "div",
    { className: `card node ${getNodeHealth(node)}` },
    createElement("strong", {}, node.name),
    createElement("span", {}, node.leader && node.state === "active" ? "leader" : node.state),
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

function createGroup([role, nodes]) {
  const heading = createElement("h3", {}, role);
  return createElement("div", { className: "group" }, heading, ...nodes.map(createNodeCard));
}

function createEventItem(event) {
  const time = createElement("time", {}, new Date(event.timeMs).toLocaleString());
  return createElement("li", {}, time, event.text);
}

function renderCluster() {
  const getRank = (partition) => HEALTH_LEVELS.indexOf(getPartitionHealth(partition));
  const partitions = cluster.partitions.toSorted((left, right) => getRank(left) - getRank(right));
  const selected = cluster.partitions[parseInt(location.hash.slice(1))] ?? partitions[0];
  renderSummary(partitions);
  getElement("partition-list").hidden = partitions.length === 1;
  getElement("partitions").replaceChildren(
    ...partitions.map((partition) => createPartitionLink(partition, selected)),
  );
  getElement("pipeline-title").textContent =
    partitions.length === 1 ? "Pipeline" : `Pipeline of partition ${selected.partition}`;
  const groups = Object.entries(Object.groupBy(selected.nodes, (node) => node.role));
  getElement("pipeline").replaceChildren(...groups.map(createGroup));
  getElement("events").replaceChildren(...cluster.events.map(createEventItem));
}

async function refreshPage() {
  try {
    const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
    cluster = await (await fetch("status.json", { signal })).json();
    if (cluster.timeMs !== samples.at(-1)?.timeMs) {
      addSample();
      renderCluster();
      document.body.className = "";
    }
  } catch (error) {
    showSummary("failed", `No current data from the monitor: ${error.message}`);
    document.body.className = "stale";
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

addEventListener("hashchange", renderCluster);
refreshPage();
