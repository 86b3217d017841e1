// Checks the status page in Chromium. MonitoringIT runs it against a healthy cluster.
// Usage: node status-page.js URL
import assert from "node:assert/strict";
import { test } from "node:test";
import { openPage, saveScreenshot } from "./browser.js";

const url = process.argv[2];
const liveStatus = await (await fetch(`${url}status`)).json();

function createLargeStatus() {
  const nodes = Array.from({ length: 1000 }, (_, index) => {
    const state = index % 199 === 7 ? "JOINING" : index % 499 === 11 ? "LEAVING" : "NORMAL";
    const liveness = index % 331 === 100 ? "DOWN" : "UP";
    return {
      ...liveStatus.nodes[0],
      name: `node-${index + 1}`,
      rack: `rack-${"abc"[index % 3]}`,
      address: `host-${index + 1}.example.com:7379`,
      state,
      liveness,
      ready: liveness === "UP" && state !== "JOINING",
      ownership: 0.003,
      move_count: state === "NORMAL" ? 0 : 200,
    };
  });
  const moves = Array.from({ length: 100 }, (_, index) => ({
    node: "node-12", kind: "HANDOFF", range: "00f3a1c09b7e2d45-00f41b22e0c8a913", peer: "node-101",
    age_seconds: 140 - index, blocked: index === 0, cause: index === 0 ? "<b>node-101</b> does not answer" : "queued",
  }));
  const problems = nodes.filter((node) => node.liveness === "DOWN").map(({ name }) => (
    { kind: "NODE_DOWN", severity: "WARNING", node: name, cause: `<i>${name}</i> is DOWN` }));
  return { ...liveStatus, nodes, moves, problems, unavailable_ranges: 4, unavailable_fraction: 0.000027, under_replicated_ranges: 761 };
}

test("shows a healthy cluster and its request rate", async () => {
  const page = await openPage(url);
  assert.equal(await page.textContent("#verdict"), "All keys are available");
  assert.ok(liveStatus.nodes.every((node) => node.disk_refuses_writes === false));
  assert.equal(await page.locator("#racks .panel").count(), 3);
  assert.equal(await page.locator("#node-table tbody tr").count(), liveStatus.nodes.length);
  await page.getByText(/Reads per second \(peak [1-9]/).waitFor();
  await page.getByText(/Writes per second \(peak [1-9]/).waitFor();
  await saveScreenshot(page, "healthy");
});

test("puts the problems of 1,000 nodes first, and shows markup as text", async () => {
  const page = await openPage(url, { status: createLargeStatus() });
  assert.equal(await page.textContent("#verdict"), "0.0027% of keys are unavailable");
  assert.equal(await page.locator(".tile").count(), 1000);
  const ring = await page.locator("#racks").boundingBox();
  assert.ok(ring.y + ring.height <= page.viewportSize().height, "the ring must fit in the first screen");
  assert.match(await page.locator("#node-table tbody tr").first().textContent(), /^node-101.*down/);
  assert.match(await page.locator("#move-table tbody tr").first().textContent(), /Blocked: <b>node-101<\/b>/);
  assert.match(await page.textContent("#problems"), /<i>node-101<\/i> is DOWN/);
  await saveScreenshot(page, "1000-nodes");
  await page.getByRole("button", { name: /^node-777:/ }).click();
  assert.deepEqual(await page.locator("#node-table strong").allTextContents(), ["node-777"]);
});

test("lists a node whose disk refuses writes first, and warns of it", async () => {
  const failingNode = liveStatus.nodes.at(-1);
  const problems = [{ kind: "DISK_REFUSES_WRITES", severity: "WARNING", node: failingNode.name, cause: "a disk refuses writes" }];
  const page = await openPage(url, { status: { ...liveStatus, problems } });
  assert.equal(await page.textContent("#verdict"), "Available, with 1 problem");
  const rows = await page.locator("#node-table tbody tr").allTextContents();
  assert.match(rows[0], new RegExp(`^${failingNode.name}.*disk refuses writes`));
  assert.equal(rows.filter((row) => row.includes("disk refuses writes")).length, 1);
});

test("keeps the keyboard focus on a tile that changes", async () => {
  const status = structuredClone(liveStatus);
  const page = await openPage(url, { status });
  for (let count = 0; count < 3; count++) await page.keyboard.press("Tab");
  status.nodes[0].state = "JOINING";
  await page.locator(".tile.joining:focus").waitFor();
  await page.keyboard.press("Enter");
  assert.deepEqual(await page.locator("#node-table strong").allTextContents(), [status.nodes[0].name]);
});

test("fits a narrow screen", async () => {
  const page = await openPage(url, { viewport: { width: 390, height: 800 }, colorScheme: "dark" });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  await saveScreenshot(page, "narrow");
});

test("reports an unreachable node and recovers", async () => {
  const page = await openPage(url);
  await page.route("**/status", (route) => route.abort());
  await page.getByText("This node is unreachable").waitFor();
  await page.unrouteAll();
  await page.getByText("All keys are available").waitFor();
});

test("marks nodes that fail requests, do not vote or must stay up", async () => {
  const status = structuredClone(liveStatus);
  const [failingNode, restartedNode, requiredNode] = status.nodes;
  failingNode.load.failures_per_second = 250;
  Object.assign(restartedNode, { ready: false, not_voting: true });
  requiredNode.must_stay_up = true;
  const page = await openPage(url, { status });
  const getRowText = (node) => page.locator("#node-table tbody tr", { hasText: node.address }).textContent();
  assert.match(await getRowText(failingNode), /group 0.*failing requests.*250/);
  assert.match(await getRowText(restartedNode), /not voting/);
  assert.match(await getRowText(requiredNode), /must stay up/);
  assert.equal(await page.locator(".tile.warning").count(), 2);
  assert.equal(await page.locator(".tile.required").count(), 1);
  await saveScreenshot(page, "conditions");
});

test("does not show a leaver that stops early as finished", async () => {
  const status = structuredClone(liveStatus);
  Object.assign(status.nodes.find((node) => node.name === status.name),
    { state: "LEAVING", progress: { fraction: 0.05, moved_bytes: 1e9, estimated_seconds_left: 900 } });
  const page = await openPage(url, { status });
  await page.route("**/status", (route) => route.abort());
  await page.getByText("its leave is unfinished").waitFor();
  assert.match(await page.textContent("#verdict-detail"), /at 5%/);
});

test("shows spares, a countdown and a replacement, and counts no standby node", async () => {
  const status = structuredClone(liveStatus);
  const [excluded, successor, dead, spare] = status.nodes;
  Object.assign(excluded, { state: "OUT", liveness: "DOWN", ownership: 0 });
  Object.assign(successor, { state: "JOINING", progress: { fraction: 0.41, moved_bytes: 62e9 } });
  Object.assign(dead, { liveness: "DOWN" });
  Object.assign(spare, { state: "SPARE", ownership: 0 });
  Object.assign(status.healing, {
    spare_counts: { [spare.rack]: 1 },
    replacements: [{ successor: successor.name, predecessor: excluded.name }],
    outages: [{ node: dead.name, down_seconds: 75, description: "a spare replaces it in 3 min" }],
  });
  const page = await openPage(url, { status });
  assert.match(await page.textContent("#healing-summary"), new RegExp(`^on; spares: 1 in rack ${spare.rack}`));
  assert.deepEqual(await page.locator("#healing-cases li").allTextContents(), [
    `${successor.name} is replacing ${excluded.name}: 41%`,
    `${dead.name} has been down for 75 s; a spare replaces it in 3 min`,
  ]);
  assert.match(await page.textContent("#summary"), /Nodes up3 of 4/);
  assert.equal(await page.locator(".tile.standby").count(), 2);
  assert.equal(await page.locator(".tile.down").count(), 1);
  await saveScreenshot(page, "healing");
});
