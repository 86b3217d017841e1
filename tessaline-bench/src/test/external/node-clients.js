// Relays calls from StockClientsIT to ioredis or node-redis with default settings.
// Usage: node node-clients.js ioredis|node-redis PLAIN|CLUSTER HOST PORT [KEY_PREFIX]
// Each input line is a JSON array [operation, argument...]; each output line is {"result": ...} or {"error": ...}.
import { createInterface } from "node:readline";
import { Cluster, Redis } from "ioredis";
import { createClient, createCluster } from "redis";

const [library, mode, host, portText, keyPrefix = ""] = process.argv.slice(2);
const address = { host, port: Number(portText) };
const logError = (error) => console.error(error.message);

function connectIoredis() {
  const client = mode === "CLUSTER" ? new Cluster([address], { keyPrefix }) : new Redis({ ...address, keyPrefix });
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
  const client =
    mode === "CLUSTER" ? createCluster({ rootNodes: [{ socket: address }], keyPrefix }) : createClient({ socket: address, keyPrefix });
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
