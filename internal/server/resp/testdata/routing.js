// Checks that a key's CS. commands stay in order, however they are spelled, in the cluster clients of ioredis and node-redis.
import assert from "node:assert/strict";
import { Cluster } from "ioredis";
import { createCluster } from "redis";

const port = process.argv[2];
const io = new Cluster([{ host: "127.0.0.1", port }]);
const node = await createCluster({ rootNodes: [{ url: `redis://127.0.0.1:${port}` }] }).connect();

const clients = {
  ioredis: { set: (key, value) => io.set(key, value), call: (name, key, ...args) => io.fcall(name, 1, key, ...args) },
  "ioredis, plain": { set: (key, value) => io.set(key, value), call: (name, _key, ...args) => io.call(name, ...args) },
  "node-redis": { set: (key, value) => node.set(key, value), call: (name, key, ...args) => node.fCall(name, { keys: [key], arguments: args }) },
};
for (const [name, { set, call }] of Object.entries(clients)) {
  for (let i = 0; i < 50; i++) {
    const key = `${name}:${i}`;
    const replies = await Promise.all([
      set(key, "first"),
      call("CS.SET", key, key, "second"),
      call("CS.BATCH", key, "ID", `for ${key}`, "SET", key, "third"),
      call("CS.GET", key, key),
    ]);
    assert.equal(replies[3][0], "third", key);
    assert.ok(replies[1][1] < replies[2][2], key);
  }
}
io.disconnect();
node.destroy();
