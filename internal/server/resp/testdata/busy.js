// Serves many users at once through a cluster client on its defaults. Prints a line for each
// failure, and each time that every user has been served anew.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { Cluster } from "ioredis";
import { createCluster } from "redis";

const [port, name, mode] = process.argv.slice(2);
const users = Array.from({ length: 24 }, (_, i) => i * 7919); // As tags, they fall in every shard.
const io = name.startsWith("ioredis");
const cluster = io
  ? new Cluster([{ host: "127.0.0.1", port }]).on("error", () => {})
  : await createCluster({ rootNodes: [{ url: `redis://127.0.0.1:${port}` }] }).on("error", () => {}).connect();
const call = (key, name, ...args) => (io ? cluster.fcall(name, 1, key, ...args) : cluster.sendCommand(key, false, [name, ...args]));

async function request(key) {
  await cluster.multi().set(key, "new").expire(key, 600).exec();
  if (mode === "writes") return true;
  assert.equal(await call(key, "CS.RESUME", await call(key, "CS.TOKEN", key)), "OK");
  assert.equal(await cluster.get(key), "new");
  return true;
}

// A user whose request hangs sends another.
const served = new Set();
async function serve(user) {
  for (let count = 1; ; count++, await sleep(200 * Math.random())) {
    const outcome = request(`{${user}}:${name}:${count}`).catch((error) => {
      if (error instanceof assert.AssertionError) throw error;
      console.log("failed", String(error));
    });
    if ((await Promise.race([outcome, sleep(2000)])) && served.add(user).size === users.length) {
      console.log("ok");
      served.clear();
    }
  }
}
await Promise.all(users.map(serve));
