// Relays calls from StockClientsIT to ioredis or node-redis with default settings.
// Usage: node node-clients.js ioredis|node-redis PLAIN|CLUSTER HOST PORT
// Each input line is a JSON array [operation, argument...]; each output line is {"result": ...} or {"error": ...}.
import { createInterface } from "node:readline";
import { Cluster, Redis } from "ioredis";
import { createClient, createCluster } from "redis";

const [library, mode, host, portText] = process.argv.slice(2);
const address = { host, port: Number(portText) };
const logError = (error) => console.error(error.message);

function connectIoredis() {
  const client = mode === "CLUSTER" ? new Cluster([address]) : new Redis(address);
  client.on("error", logError);
  return {
    get: (key) => client.get(key),
    set: (key, value) => client.set(key, value),
    setex: (key, seconds, value) => client.set(key, value, "EX", seconds),
    ttl: (key) => client.ttl(key),
    del: (key) => client.del(key),
    setnewer: (...parameters) => client.call("SETNEWER", ...parameters),
  };
}

async function connectNodeRedis() {
  const client = mode === "CLUSTER" ? createCluster({ rootNodes: [{ socket: address }] }) : createClient({ socket: address });
  await client.on("error", logError).connect();
  return {
    get: (key) => client.get(key),
    set: (key, value) => client.set(key, value),
    setex: (key, seconds, value) => client.setEx(key, Number(seconds), value),
    ttl: (key) => client.ttl(key),
    del: (key) => client.del(key),
    setnewer: (key, ...parameters) => {
      const command = ["SETNEWER", key, ...parameters];
      return mode === "CLUSTER" ? client.sendCommand(key, false, command) : client.sendCommand(command);
    },
  };
}

const operations = library === "ioredis" ? connectIoredis() : await connectNodeRedis();
for await (const line of createInterface({ input: process.stdin })) {
  const [operation, ...parameters] = JSON.parse(line);
  const reply = await operations[operation](...parameters).then((result) => ({ result }), (error) => ({ error: String(error) }));
  console.log(JSON.stringify(reply));
}
process.exit(0);
