// Counts upward in many keys through a cluster client, and prints a line for each pass.
import assert from "node:assert/strict";
import { Cluster } from "ioredis";
import { createCluster } from "redis";

const [ports, name, mode] = process.argv.slice(2);
const replicas = mode === "replicas";
const servers = ports.split(",").map((port) => ({ host: "127.0.0.1", port, url: `redis://127.0.0.1:${port}` }));
const ioOptions = { replicas: { scaleReads: "slave" }, timeouts: { redisOptions: { socketTimeout: 6000 } } };
const cluster = name.startsWith("ioredis")
  ? new Cluster(servers.map(({ host, port }) => ({ host, port })), ioOptions[mode]).on("error", () => {})
  : await createCluster({ rootNodes: servers.map(({ url }) => ({ url })), useReplicas: replicas })
      .on("error", () => {})
      .connect();

for (let count = 1; ; count++) {
  try {
    for (let i = 0; i < 32; i++) {
      await cluster.set(`${name}:${i}`, String(count));
      assert.equal(await cluster.get(`${name}:${i}`), String(count));
    }
    console.log("ok");
  } catch (error) {
    if (error instanceof assert.AssertionError) throw error;
    console.log("failed", String(error));
  }
}
