// Overloads a cluster with pipelined SETs through default ioredis Cluster clients, and checks each key's final value.
// Usage: node ioredis-overload.js HOST PORT
import { once } from "node:events";
import { Cluster } from "ioredis";

const CLIENT_COUNT = 16;
const KEYS_PER_CLIENT = 1500;
const VALUES = ["1", "2", "3", "4", "5"];
const [host, port] = process.argv.slice(2);

async function runClient(client, clientIndex) {
  const keys = Array.from({ length: KEYS_PER_CLIENT }, (_, index) => `order:${clientIndex}:${index}`);
  const outcomes = await Promise.all(keys.map((key) => Promise.allSettled(VALUES.map((value) => client.set(key, value)))));
  return keys.filter((_, index) => outcomes[index].every(({ status }) => status === "fulfilled"));
}

const clients = Array.from({ length: CLIENT_COUNT }, () => new Cluster([{ host, port: Number(port) }]));
await Promise.all(clients.map((client) => once(client, "ready")));
await Promise.all(clients.flatMap((client) => client.nodes()).map((node) => node.ping()));
// One process encodes commands more slowly than the nodes serve them, so they are collected and sent as one burst.
const sockets = clients.flatMap((client) => client.nodes()).map((node) => node.stream);
sockets.forEach((socket) => socket.cork());
const runs = clients.map(runClient);
sockets.forEach((socket) => socket.uncork());
const acknowledgedKeysByClient = await Promise.all(runs);
let reorderedCount = 0;
for (const keys of acknowledgedKeysByClient) {
  const values = await Promise.all(keys.map((key) => clients[0].get(key)));
  reorderedCount += values.filter((value) => value !== VALUES.at(-1)).length;
}
const failedCount = CLIENT_COUNT * KEYS_PER_CLIENT - acknowledgedKeysByClient.flat().length;
console.log(`failed keys: ${failedCount}, reordered keys: ${reorderedCount}`);
process.exit(0);
