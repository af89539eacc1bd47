// Scans, publishes and subscribes through ioredis and node-redis. The server must hold 1,000 keys.
import assert from "node:assert/strict";
import { once } from "node:events";
import { Cluster, Redis } from "ioredis";
import { createClient, createCluster } from "redis";

const [port, mode] = process.argv.slice(2);
const clustered = mode === "cluster";

const open = () => (clustered ? new Cluster([{ host: "127.0.0.1", port }]) : new Redis(port, "127.0.0.1"));
const [client, subscriber] = [open(), open()];
await client.ping();
const scan = async (server) => new Set((await server.scanStream({ count: 50 }).toArray()).flat());
assert.equal((await scan(clustered ? client.nodes("master")[0] : client)).size, 1000);
await subscriber.subscribe("io:a", "io:b");
const heard = once(subscriber, "message");
await client.publish("io:b", "hello");
assert.deepEqual(await heard, ["io:b", "hello"]);
client.disconnect();
subscriber.disconnect();

const url = `redis://127.0.0.1:${port}`;
const connect = () => (clustered ? createCluster({ rootNodes: [{ url }] }) : createClient({ url })).connect();
const [publisher, listener] = [await connect(), await connect()];
for (const [subscribe, publish] of [["subscribe", "publish"], ["sSubscribe", "sPublish"]]) {
  let hear;
  const message = new Promise((resolve) => (hear = resolve));
  await listener[subscribe]("node:a", hear);
  await publisher[publish]("node:a", publish);
  assert.equal(await message, publish);
}
publisher.destroy();
listener.destroy();
