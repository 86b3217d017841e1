// Renders /status and /metrics. Text from a node is only ever appended as a text node, never parsed as HTML.

const REFRESH_INTERVAL_MS = 2000;
const FETCH_TIMEOUT_MS = 8000;
const HISTORY_MS = 120_000;
const MAX_LABELLED_TILE_COUNT = 48;
const REQUEST_SERIES = [
  { title: "Reads", pattern: /^tessaline_client_request_seconds_count\{command="(?!m?set|psetex|del|unlink)/ },
  { title: "Writes", pattern: /^tessaline_client_request_seconds_count\{command="(m?set|psetex|del|unlink)/ },
  { title: "Errors", pattern: /^tessaline_client_errors_total\{code="(?!MOVED)/ },
];

const requestSamples = [];
let nodes = [];

const getElement = (id) => document.getElementById(id);
const formatCount = (count) => Math.round(count).toLocaleString("en");
const formatPercentage = (fraction) => `${Number((fraction * 100).toPrecision(3))}%`;
const getCondition = (node) => (node.liveness === "DOWN" ? "down" : node.state.toLowerCase());
const countUpNodes = (members) => members.filter((node) => node.liveness === "UP").length;
const compareNames = new Intl.Collator("en", { numeric: true }).compare;

function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

const createLabel = (text, className) => createElement("span", { className: `label ${className}` }, text);
const createNote = (text) => createElement("p", { className: "secondary" }, text);

// Unchanged content is kept, so that a refresh does not reset the focus or a text selection.
function updateChildren(id, ...children) {
  const container = getElement(id);
  if (container.childNodes.length !== children.length || children.some((child, index) => !child.isEqualNode(container.childNodes[index]))) {
    container.replaceChildren(...children);
  }
}

function createTable(columns, rows) {
  const createRow = (tagName, getContent) =>
    createElement("tr", {}, ...columns.map((column) => createElement(tagName, { className: column.className ?? "" }, getContent(column))));
  return createElement("table", {},
    createElement("thead", {}, createRow("th", (column) => column.title)),
    createElement("tbody", {}, ...rows.map((row) => createRow("td", (column) => column.getCell(row)))));
}

function showVerdict(tone, title, detail) {
  getElement("availability").className = `panel ${tone}`;
  updateChildren("verdict", new Text(title));
  updateChildren("verdict-detail", new Text(detail));
  document.title = `${title} · Tessaline`;
}

function renderVerdict(status) {
  const failingDiskCount = nodes.filter((node) => node.disk_refuses_writes).length;
  if (!status.initialized && status.blank_nodes.length === 0) {
    showVerdict("warning", "Starting", "This node has found its cluster. Its log shows the progress.");
  } else if (status.join_wait_cause) {
    showVerdict("critical", "Not joining", status.join_wait_cause);
  } else if (!status.initialized) {
    showVerdict("warning", "Not in a cluster yet",
      `Blank nodes found: ${status.blank_nodes.length}. To create a cluster, run “tessaline init --expect NODE_COUNT”.`);
  } else if (status.unavailable_ranges > 0) {
    showVerdict("critical", `${formatPercentage(status.unavailable_fraction)} of keys are unavailable`,
      "Their ranges have fewer than two voting replicas. Restart the nodes that are down, and check the blocked moves.");
  } else if (failingDiskCount > 0) {
    showVerdict("warning", failingDiskCount === 1 ? "1 node cannot write to its disk" : `${failingDiskCount} nodes cannot write to their disks`,
      "A write needs two other replicas. Free some space, or replace the disk.");
  } else if (status.under_replicated_ranges > 0) {
    showVerdict("warning", "Available with reduced redundancy",
      `${formatPercentage(status.under_replicated_fraction)} of keys have two voting replicas of three.`);
  } else {
    showVerdict("good", "All keys are available", "Every range has three voting replicas, one in each rack.");
  }
}

function renderSummary(status) {
  const createFigure = (title, text, className) =>
    createElement("div", { className }, createElement("dt", {}, title), createElement("dd", {}, text));
  const upCount = countUpNodes(nodes);
  updateChildren("summary", ...(!status.initialized ? [] : [
    createFigure("Unavailable ranges", formatCount(status.unavailable_ranges), status.unavailable_ranges ? "critical" : ""),
    createFigure("Under-replicated ranges", formatCount(status.under_replicated_ranges), status.under_replicated_ranges ? "warning" : ""),
    createFigure("Nodes up", `${formatCount(upCount)} of ${formatCount(nodes.length)}`, upCount < nodes.length ? "warning" : ""),
  ]));
}

function createTile(node, compact) {
  const description = `${node.name}: ${node.state}, ${node.liveness}, ${formatPercentage(node.ownership)} of keys`;
  const onclick = () => {
    getElement("node-filter").value = node.address;
    renderNodes();
  };
  return createElement("button", { className: `tile ${getCondition(node)}`, title: description, ariaLabel: description, onclick },
    compact ? "" : `${node.name} · ${formatPercentage(node.ownership)}`);
}

function renderRing(status) {
  const compact = nodes.length > MAX_LABELLED_TILE_COUNT;
  const racks = [...Map.groupBy(nodes, (node) => node.rack)].sort(([left], [right]) => compareNames(left, right));
  updateChildren("racks", ...racks.map(([rack, members]) =>
    createElement("div", { className: "panel" },
      createElement("div", { className: "heading" },
        createElement("h3", {}, rack), createNote(`${countUpNodes(members)} of ${members.length} up`)),
      createElement("div", { className: compact ? "tiles compact" : "tiles" }, ...members.map((node) => createTile(node, compact))))));
  const disagreeingCount = nodes.filter((node) => node.token_map_digest && node.token_map_digest !== status.token_map_digest).length;
  updateChildren("digests", new Text(`token map ${status.token_map_digest}, ` +
    (disagreeingCount ? `different on ${disagreeingCount} of the nodes` : "the same on every node that answers")));
}

const NODE_COLUMNS = [
  { title: "Name", getCell: (node) => node.name },
  { title: "Rack", getCell: (node) => node.rack },
  { title: "Address", getCell: (node) => node.address },
  { title: "Liveness", getCell: (node) => createLabel(node.liveness, node.liveness === "UP" ? "good" : "down") },
  { title: "State", getCell: (node) => (node.state === "NORMAL" ? node.state : createLabel(node.state, node.state.toLowerCase())) },
  { title: "Ready", getCell: (node) => (node.disk_refuses_writes ? createLabel("disk refuses writes", "down") : node.ready ? "yes" : "no") },
  { title: "Generation", className: "number", getCell: (node) => node.generation },
  { title: "Ownership", className: "number", getCell: (node) => `${(node.ownership * 100).toFixed(2)}%` },
];

function getUrgency(node) {
  if (node.liveness === "DOWN" || node.disk_refuses_writes) return 2;
  return node.ready && node.state === "NORMAL" ? 0 : 1;
}

function renderNodes() {
  const filter = getElement("node-filter").value.trim().toLowerCase();
  const matches = nodes
    .filter((node) => [node.name, node.rack, node.address, node.state, node.liveness].some((field) => field.toLowerCase().includes(filter)))
    .sort((left, right) => getUrgency(right) - getUrgency(left));
  updateChildren("node-count", new Text(filter ? `${formatCount(matches.length)} of ${formatCount(nodes.length)}` : "unhealthy and moving nodes first"));
  updateChildren("node-table", matches.length ? createTable(NODE_COLUMNS, matches) : createNote("No node matches the filter."));
}

const MOVE_COLUMNS = [
  { title: "Node", getCell: (move) => move.node },
  { title: "Move", getCell: (move) => move.kind.toLowerCase().replaceAll("_", " ") },
  { title: "Range", getCell: (move) => move.range },
  { title: "Peer", getCell: (move) => move.peer ?? "–" },
  { title: "Age", className: "number", getCell: (move) => `${formatCount(move.age_seconds)} s` },
  { title: "Cause", className: "wrapped", getCell: (move) => (move.blocked ? createLabel(`Blocked: ${move.cause}`, "critical") : move.cause) },
];

function renderMoves({ moves }) {
  const totalCount = nodes.reduce((sum, node) => sum + node.move_count, 0);
  updateChildren("move-count", new Text(totalCount > moves.length ? `the ${moves.length} most urgent of ${formatCount(totalCount)}` : ""));
  updateChildren("move-table", moves.length ? createTable(MOVE_COLUMNS, moves) : createNote("No range is moving."));
}

function recordRequestSample(metricsText) {
  const lines = metricsText.split("\n");
  const sumSeries = ({ pattern }) => lines.filter((line) => pattern.test(line)).reduce((sum, line) => sum + Number(line.split(" ").at(-1)), 0);
  const timeMs = performance.now();
  requestSamples.push({ timeMs, totals: REQUEST_SERIES.map(sumSeries) });
  while (timeMs - requestSamples[0].timeMs > HISTORY_MS) requestSamples.shift();
}

// A counter falls when the node restarts, which counts as a rate of zero.
function computeRates(seriesIndex) {
  return requestSamples.slice(1).map((sample, index) => {
    const previous = requestSamples[index];
    const increase = Math.max(0, sample.totals[seriesIndex] - previous.totals[seriesIndex]);
    return { ageMs: requestSamples.at(-1).timeMs - sample.timeMs, perSecond: (1000 * increase) / (sample.timeMs - previous.timeMs) };
  });
}

function createSparkline(rates, peakRate) {
  const [chart, line] = ["svg", "polyline"].map((tagName) => document.createElementNS("http://www.w3.org/2000/svg", tagName));
  chart.setAttribute("viewBox", "0 0 1 1");
  chart.setAttribute("preserveAspectRatio", "none");
  line.setAttribute("points", rates.map((rate) => `${1 - rate.ageMs / HISTORY_MS},${1 - rate.perSecond / (peakRate || 1)}`).join(" "));
  chart.append(line);
  return chart;
}

function renderRequests() {
  updateChildren("request-charts", ...REQUEST_SERIES.map(({ title }, seriesIndex) => {
    const rates = computeRates(seriesIndex);
    const peakRate = Math.max(0, ...rates.map((rate) => rate.perSecond));
    return createElement("div", { className: "panel" },
      createElement("dl", {},
        createElement("dt", {}, `${title} per second (peak ${formatCount(peakRate)})`),
        createElement("dd", {}, rates.length ? formatCount(rates.at(-1).perSecond) : "–")),
      createSparkline(rates, peakRate));
  }));
}

async function fetchText(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`/${path} answered ${response.status}`);
  return response.text();
}

function renderPage([statusText, metricsText]) {
  const status = JSON.parse(statusText);
  nodes = status.nodes.sort((left, right) => compareNames(left.name, right.name));
  document.body.className = "";
  for (const id of ["ring", "nodes", "moves", "requests"]) getElement(id).hidden = !status.initialized;
  updateChildren("viewpoint", new Text(`${status.cluster_name ?? ""} as seen by ${status.name}`));
  renderVerdict(status);
  renderSummary(status);
  renderRing(status);
  renderNodes();
  renderMoves(status);
  recordRequestSample(metricsText);
  renderRequests();
}

function renderFetchFailure(error) {
  document.body.className = "stale";
  showVerdict("critical", "This node is unreachable",
    `${error.message}. The data below is out of date. Every other node serves this page too.`);
}

function refreshPage() {
  Promise.all([fetchText("status"), fetchText("metrics")])
    .then(renderPage, renderFetchFailure)
    .finally(() => setTimeout(refreshPage, REFRESH_INTERVAL_MS));
}

getElement("node-filter").addEventListener("input", renderNodes);
refreshPage();
