// Writes five pipelined SETs per new key through default ioredis Cluster clients, one phase per line of standard input.
// "busy" starts to write until the next line. "idle" writes through a client that has sent nothing since its first few keys.
// Each phase prints its number of keys, of failed keys, and of keys that kept an older value.
// Usage: node ioredis-restart.js HOST PORT [MILLISECONDS_BETWEEN_THE_SETS_OF_A_KEY]
import { randomUUID } from "node:crypto";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "ioredis";

const VALUES = ["1", "2", "3", "4", "5"];
const WRITER_COUNT = 8;
const [host, port, spacingMillis] = process.argv.slice(2);
const createClient = () => new Cluster([{ host, port: Number(port) }]);

async function writeKeys(client, shouldContinue) {
  const results = [];
  while (shouldContinue(results.length)) {
    const key = randomUUID();
    const writes = [];
    for (const value of VALUES) {
      writes.push(client.set(key, value).catch(() => "failed"));
      if (spacingMillis) await sleep(Number(spacingMillis));
    }
    results.push({ key, failed: (await Promise.all(writes)).includes("failed") });
    await sleep(5);
  }
  return results;
}

async function printOutcome(results) {
  const reader = createClient();
  const values = await Promise.all(results.filter(({ failed }) => !failed).map(({ key }) => reader.get(key)));
  console.log(results.length, results.length - values.length, values.filter((value) => value !== VALUES.at(-1)).length);
  reader.disconnect();
}

const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const idleClient = createClient();
await printOutcome(await writeKeys(idleClient, (count) => count < 30));
for (let line = await lines.next(); !line.done; line = await lines.next()) {
  if (line.value === "busy") {
    const client = createClient();
    let running = true;
    const writers = Array.from({ length: WRITER_COUNT }, () => writeKeys(client, () => running));
    await lines.next();
    running = false;
    await printOutcome((await Promise.all(writers)).flat());
  } else {
    await printOutcome(await writeKeys(idleClient, (count) => count < 500));
  }
}
process.exit(0);
