// Renders /status.
import {
  NO_VALUE, createElement, createLabel, createNote, createSparkline, createTable, formatBytes, formatMillis, formatNumber,
  formatOptional, formatPercentage, formatSeconds, getElement, updateChildren,
} from "./view.js";

const REFRESH_INTERVAL_MS = 2000;
const FETCH_TIMEOUT_MS = 8000;
const HISTORY_MS = 120_000;
const MAX_LABELLED_TILE_COUNT = 48;
const MAX_PROBLEMS_PER_KIND = 3;
// A leave with less time left than this can end between two refreshes.
const LEAVE_END_SECONDS = 10;
const LOAD_SERIES = [
  { title: "Reads per second", field: "reads_per_second", format: formatNumber },
  { title: "Writes per second", field: "writes_per_second", format: formatNumber },
  { title: "Failures per second", field: "failures_per_second", format: formatNumber },
  { title: "p99 latency", field: "p99_millis", format: formatMillis },
];

const loadSamples = [];
let nodes = [];
let lastStatus;

const formatConstant = (name) => name.toLowerCase().replaceAll("_", " ");
const isAlarm = (problem) => problem.severity !== "NOTICE";
const isStandby = (node) => node.state === "SPARE" || node.state === "OUT";
const isLeftover = (node) => node.state === "OUT" && node.liveness === "DOWN";
const countUpNodes = (members) => members.filter((node) => node.liveness === "UP").length;
const compareNames = new Intl.Collator("en", { numeric: true }).compare;

function listWarnings(node) {
  const warnings = node.problems.map((problem) => formatConstant(problem.kind.replace(/^NODE_/, "")));
  if (node.not_voting && !warnings.length) warnings.push("not voting");
  if (node.load?.failures_per_second > 0) warnings.push("failing requests");
  return warnings;
}

function getCondition(node) {
  if (node.liveness === "DOWN" && !isLeftover(node)) return "down";
  if (listWarnings(node).length) return "warning";
  return isStandby(node) ? "standby" : node.state.toLowerCase();
}

const describeGroups = (node) => (node.groups ? `group ${node.groups.join(", ")}` : "");

function describeCondition(node) {
  const conditions = listWarnings(node);
  if (node.state !== "NORMAL") conditions.push(formatConstant(node.state));
  if (!conditions.length) conditions.push(node.ready ? "healthy" : "catching up");
  if (node.must_stay_up) conditions.push("must stay up");
  return conditions.join(", ");
}

function showVerdict(tone, title, detail) {
  getElement("availability").className = `panel ${tone}`;
  updateChildren("verdict", new Text(title));
  updateChildren("verdict-detail", new Text(detail));
  document.title = `${title} · Tessaline`;
}

function renderVerdict(status) {
  const alarms = status.problems.filter(isAlarm);
  if (!status.initialized && status.blank_nodes.length === 0) {
    showVerdict("warning", "Starting", "This node has found its cluster. Its log shows the progress.");
  } else if (status.join_wait_cause) {
    showVerdict("critical", "Not joining", status.join_wait_cause);
  } else if (!status.initialized) {
    showVerdict("warning", "Not in a cluster yet",
      `Blank nodes found: ${status.blank_nodes.length}. To create a cluster, run “tessaline init --expect NODE_COUNT”.`);
  } else if (status.unavailable_ranges > 0) {
    showVerdict("critical", `${formatPercentage(status.unavailable_fraction)} of keys are unavailable`,
      "Their ranges have fewer than two working replicas.");
  } else if (alarms[0]?.severity === "CRITICAL") {
    showVerdict("critical", "Requests are failing", "Every range has two voting replicas, but clients get errors.");
  } else if (status.under_replicated_ranges > 0) {
    showVerdict("warning", "Available with reduced redundancy",
      `${formatPercentage(status.under_replicated_fraction)} of keys have two voting replicas of three.`);
  } else if (alarms.length) {
    showVerdict("warning", `Available, with ${alarms.length === 1 ? "1 problem" : `${alarms.length} problems`}`, "Every range has three voting replicas.");
  } else {
    showVerdict("good", "All keys are available", "Every range has three voting replicas, one in each rack.");
  }
}

function createProblemItem({ severity, cause, advice }) {
  const adviceParts = advice?.split("`").map((text, index) => (index % 2 ? createElement("code", {}, text) : text));
  return createElement("li", {}, createLabel(cause, severity.toLowerCase()), advice ? createNote("To do: ", ...adviceParts) : "");
}

function renderProblems({ problems }) {
  getElement("problems").hidden = problems.length === 0;
  updateChildren("problems", ...[...Map.groupBy(problems, (problem) => problem.kind)].flatMap(([kind, group]) => {
    const otherNames = group.slice(MAX_PROBLEMS_PER_KIND).map((problem) => problem.node);
    const others = { severity: group[0].severity, cause: `${formatConstant(kind)}, ${otherNames.length} more: ${otherNames.join(", ")}` };
    return [...group.slice(0, MAX_PROBLEMS_PER_KIND), ...(otherNames.length ? [others] : [])].map(createProblemItem);
  }));
}

function renderSummary(status) {
  const createFigure = (title, text, className) =>
    createElement("div", { className }, createElement("dt", {}, title), createElement("dd", {}, text));
  const activeNodes = nodes.filter((node) => !isStandby(node));
  const upCount = countUpNodes(activeNodes);
  updateChildren("summary", ...(!status.initialized ? [] : [
    createFigure("Keys (estimated)", formatOptional(status.load?.estimated_keys, formatNumber), ""),
    createFigure("On disk", formatOptional(status.load?.stored_bytes, formatBytes), ""),
    createFigure("Nodes up", `${formatNumber(upCount)} of ${formatNumber(activeNodes.length)}`, upCount < activeNodes.length ? "warning" : ""),
  ]));
}

function renderHealing({ healing }) {
  getElement("healing").hidden = !healing;
  if (!healing) return;
  const mode = healing.daily_limit === 0 ? "off" : healing.paused ? "paused" : "on";
  const spares = Object.entries(healing.spare_counts).map(([rack, count]) => `${count} in rack ${rack}`).join(", ");
  updateChildren("healing-summary", new Text(`${mode}; spares: ${spares}; ${healing.started_last_day} of at most ${healing.daily_limit} nodes replaced in the last day`));
  const labels = [
    ...healing.replacements.map(({ successor, predecessor }) => {
      const fraction = nodes.find((node) => node.name === successor)?.progress?.fraction ?? 0;
      return createLabel(`${successor} is replacing ${predecessor}: ${Math.floor(fraction * 100)}%`, "joining");
    }),
    ...healing.outages.slice(0, MAX_PROBLEMS_PER_KIND).map(({ node, down_seconds, description }) =>
      createLabel(`${node} has been down for ${formatSeconds(down_seconds)}; ${description}`, "warning")),
  ];
  if (healing.outages.length > MAX_PROBLEMS_PER_KIND) labels.push(createLabel(`${healing.outages.length - MAX_PROBLEMS_PER_KIND} more nodes are down`, "warning"));
  getElement("healing-cases").hidden = labels.length === 0;
  updateChildren("healing-cases", ...labels.map((label) => createElement("li", {}, label)));
}

function createTile(node, compact) {
  const description = `${node.name}: ${describeCondition(node)}, ${formatPercentage(node.ownership)} of keys`;
  return createElement("button", { className: `tile ${getCondition(node)} ${node.must_stay_up ? "required" : ""}`, title: description, ariaLabel: description, value: node.address },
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
  updateChildren("digests", new Text(`feature level ${status.feature_level}; token map ${status.token_map_digest}, ` +
    (disagreeingCount ? `different on ${disagreeingCount} of the nodes` : "the same on every node that answers")));
}

const defineNumberColumn = (title, getValue, format) => ({ title, className: "number", getCell: (node) => formatOptional(getValue(node), format) });

const NODE_COLUMNS = [
  { title: "Node", className: "wide", getCell: (node) => createElement("div", {}, createElement("strong", {}, node.name), createNote([node.rack, describeGroups(node), node.address].filter(Boolean).join(" · "))) },
  { title: "Condition", className: "wide condition", getCell: (node) => createLabel(describeCondition(node), getCondition(node)) },
  defineNumberColumn("Keys (est.)", (node) => node.load?.estimated_keys, formatNumber),
  defineNumberColumn("On disk", (node) => node.load?.stored_bytes, formatBytes),
  defineNumberColumn("Free", (node) => node.host?.disk_free_bytes, formatBytes),
  defineNumberColumn("Requests/s", ({ load }) => load && load.reads_per_second + load.writes_per_second, formatNumber),
  defineNumberColumn("Failures/s", (node) => node.load?.failures_per_second, formatNumber),
  defineNumberColumn("p99", (node) => node.load?.p99_millis, formatMillis),
  defineNumberColumn("Disk sync", (node) => node.host?.sync_millis, formatMillis),
  defineNumberColumn("Paused", (node) => node.host?.paused_fraction, formatPercentage),
  defineNumberColumn("Round trip", (node) => node.host?.round_trip_millis, formatMillis),
  { title: "Release", getCell: (node) => node.release ?? NO_VALUE },
];

function getUrgency(node) {
  if (getCondition(node) === "standby" && !node.progress) return -1;
  if (node.liveness === "DOWN" || listWarnings(node).length) return 2;
  return node.ready && node.state === "NORMAL" && !node.must_stay_up ? 0 : 1;
}

function renderNodes() {
  const filter = getElement("node-filter").value.trim().toLowerCase();
  const matches = nodes
    .filter((node) => [node.name, node.rack, node.address, node.state, node.liveness, describeGroups(node), describeCondition(node)].some((field) => field.toLowerCase().includes(filter)))
    .sort((left, right) => getUrgency(right) - getUrgency(left));
  updateChildren("node-count", new Text(filter ? `${formatNumber(matches.length)} of ${formatNumber(nodes.length)}` : "unhealthy and moving nodes first"));
  updateChildren("node-table", matches.length ? createTable(NODE_COLUMNS, matches) : createNote("No node matches the filter."));
}

const MOVE_COLUMNS = [
  { title: "Cause", className: "wide wrapped", getCell: (move) => createLabel(`Blocked: ${move.cause}`, "warning") },
  { title: "Node", getCell: (move) => move.node },
  { title: "Peer", getCell: (move) => move.peer ?? NO_VALUE },
  { title: "Age", className: "number", getCell: (move) => formatSeconds(move.age_seconds) },
  { title: "Move", className: "wide", getCell: (move) => `${formatConstant(move.kind)} of ${move.range}` },
];

function createProgressPanel({ name, state, move_count, progress }) {
  if (!progress) {
    return createElement("div", { className: "panel" },
      createElement("h3", {}, createLabel(`${name} went down while ${formatConstant(state)}`, "down")),
      createNote("Its move is unfinished, and continues when it runs again."));
  }
  const total = progress.estimated_total_bytes == null ? "" : ` of about ${formatBytes(progress.estimated_total_bytes)}`;
  const timeLeft = progress.estimated_seconds_left == null ? "" : `, about ${formatSeconds(progress.estimated_seconds_left)} left`;
  const title = `${name} is ${{ NORMAL: "catching up", OUT: "handing off" }[state] ?? formatConstant(state)}: ${Math.floor(progress.fraction * 100)}%`;
  return createElement("div", { className: "panel" },
    createElement("h3", {}, title),
    createElement("progress", { value: progress.fraction, ariaLabel: title }),
    createNote(`${formatBytes(progress.moved_bytes)}${total}${timeLeft}, ranges remaining: ${formatNumber(move_count)}`));
}

function renderMoves({ moves }) {
  const movingNodes = nodes.filter((node) => node.progress || (node.liveness === "DOWN" && node.state !== "NORMAL" && !isStandby(node)));
  const blockedMoves = moves.filter((move) => move.blocked);
  getElement("moves").hidden = movingNodes.length + blockedMoves.length === 0;
  getElement("move-table").hidden = blockedMoves.length === 0;
  updateChildren("move-progress", ...movingNodes.map(createProgressPanel));
  updateChildren("move-table", createTable(MOVE_COLUMNS, blockedMoves));
}

function renderRequests({ load }) {
  const nowMs = performance.now();
  loadSamples.push({ timeMs: nowMs, ...load });
  while (nowMs - loadSamples[0].timeMs > HISTORY_MS) loadSamples.shift();
  updateChildren("request-charts", ...LOAD_SERIES.map(({ title, field, format }) => {
    const peak = Math.max(...loadSamples.map((sample) => sample[field] ?? 0));
    return createElement("div", { className: "panel" },
      createElement("dl", {},
        createElement("dt", {}, `${title} (peak ${format(peak)})`),
        createElement("dd", {}, formatOptional(load?.[field], format))),
      createSparkline(loadSamples.map((sample) => [1 - (nowMs - sample.timeMs) / HISTORY_MS, (sample[field] ?? 0) / (peak || 1)])));
  }));
}

async function fetchStatus() {
  const response = await fetch("status", { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
  if (!response.ok) throw new Error(`/status answered ${response.status}`);
  return response.json();
}

function renderPage(status) {
  const problemsByNode = Map.groupBy(status.problems.filter(isAlarm), (problem) => problem.node);
  lastStatus = status;
  nodes = status.nodes
    .map((node) => ({ ...node, problems: problemsByNode.get(node.name) ?? [] }))
    .sort((left, right) => compareNames(left.name, right.name));
  document.body.className = "";
  for (const id of ["ring", "nodes",  "requests"]) getElement(id).hidden = !status.initialized;
  updateChildren("viewpoint", new Text(`${status.cluster_name ?? ""} as seen by ${status.name}`));
  renderVerdict(status);
  renderSummary(status);
  renderProblems(status);
  renderHealing(status);
  renderRing(status);
  renderNodes();
  renderMoves(status);
  renderRequests(status);
}

function renderFetchFailure(error) {
  document.body.className = "stale";
  const localNode = nodes.find((node) => node.name === lastStatus.name);
  const progress = localNode?.progress;
  if (!lastStatus?.initialized || (localNode && localNode.state !== "LEAVING")) {
    showVerdict("critical", "This node is unreachable",
      `${error.message}. The data below is out of date. Every other node serves this page too.`);
  } else if (!localNode || progress?.estimated_seconds_left <= LEAVE_END_SECONDS || (!progress && !localNode.problems.length)) {
    showVerdict("notice", `${lastStatus.name} was leaving and has stopped`,
      "Keep its disk until the page of another node no longer lists it. Only that shows that it has left.");
  } else {
    showVerdict("critical", `${lastStatus.name} is unreachable, and its leave is unfinished`,
      `${progress ? `It was last seen at ${Math.floor(progress.fraction * 100)}%. ` : ""}Keep its disk, and restart it to continue.`);
  }
}

function refreshPage() {
  fetchStatus()
    .then(renderPage, renderFetchFailure)
    .finally(() => setTimeout(refreshPage, REFRESH_INTERVAL_MS));
}

function filterByTile({ target }) {
  if (!target.matches(".tile")) return;
  const filter = getElement("node-filter");
  filter.value = filter.value === target.value ? "" : target.value;
  renderNodes();
}

getElement("node-filter").addEventListener("input", renderNodes);
getElement("racks").addEventListener("click", filterByTile);
refreshPage();
