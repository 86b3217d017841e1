// Relays calls from StockClientsIT to ioredis or node-redis.
// TUNED_CLUSTER has the settings that docs/clients.md recommends, and the other modes have the defaults.
// Usage: node node-clients.js ioredis|node-redis PLAIN|CLUSTER|TUNED_CLUSTER HOST PORT [KEY_PREFIX]
// Each input line is a JSON array [operation, argument...]; each output line is {"result": ...} or {"error": ...}.
import { createInterface } from "node:readline";
import { Cluster, Redis } from "ioredis";
import { createClient, createCluster } from "redis";

const [library, mode, host, portText, keyPrefix = ""] = process.argv.slice(2);
const address = { host, port: Number(portText) };
const TIMEOUTS = { socketTimeout: 2500, connectTimeout: 1000 };
const logError = (error) => console.error(error.message);

function connectIoredis() {
  const settings = mode === "TUNED_CLUSTER" ? { slotsRefreshInterval: 5000, redisOptions: TIMEOUTS } : {};
  const client = mode === "PLAIN" ? new Redis({ ...address, keyPrefix }) : new Cluster([address], { ...settings, keyPrefix });
  client.on("error", logError);
  return {
    get: (key) => client.get(key),
    set: (key, value) => client.set(key, value),
    setex: (key, seconds, value) => client.set(key, value, "EX", seconds),
    ttl: (key) => client.ttl(key),
    del: (key) => client.del(key),
    setnewer: (key, time, value) => client.call("set", key, value, "EVENTTIME", time),
  };
}

async function connectNodeRedis() {
  const defaults = { pingInterval: 1000, socket: { ...TIMEOUTS, reconnectStrategy: 200 } };
  const settings = mode === "TUNED_CLUSTER" ? { topologyRefreshOnReconnectionAttemptStrategy: 500, defaults } : {};
  const client =
    mode === "PLAIN"
      ? createClient({ socket: address, keyPrefix })
      : createCluster({ ...settings, rootNodes: [{ socket: address }], keyPrefix });
  await client.on("error", logError).connect();
  return {
    get: (key) => client.get(key),
    set: (key, value) => client.set(key, value),
    setex: (key, seconds, value) => client.setEx(key, Number(seconds), value),
    ttl: (key) => client.ttl(key),
    del: (key) => client.del(key),
    setnewer: (key, time, value) => client.set(key, value, { condition: "EVENTTIME", matchValue: String(time) }),
  };
}

const operations = library === "ioredis" ? connectIoredis() : await connectNodeRedis();
for await (const line of createInterface({ input: process.stdin })) {
  const [operation, ...parameters] = JSON.parse(line);
  const reply = await operations[operation](...parameters).then((result) => ({ result }), (error) => ({ error: String(error) }));
  console.log(JSON.stringify(reply));
}
process.exit(0);
