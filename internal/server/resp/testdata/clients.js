// Drives two nodes with ioredis and node-redis at their default settings.
import assert from "node:assert/strict";
import Redis from "ioredis";
import { createClient } from "redis";

const ports = process.argv.slice(2).map(Number);

{
  const [near, far] = ports.map((port) => new Redis(port));
  assert.equal(await near.set("{io}:n", 1, "EX", 100), "OK");
  assert.deepEqual(await near.multi().incr("{io}:n").get("{io}:n").exec(), [[null, 2], [null, "2"]]);
  assert.deepEqual(await near.mget("{io}:n", "io-absent"), ["2", null]);
  const sums = await Promise.all(Array.from({ length: 500 }, () => near.incr("io-hot")));
  assert.deepEqual(sums, sums.map((_, i) => i + 1));
  await assert.rejects(near.mset("a", 1, "b", 2), /different shards/);

  const [, position] = await near.call("CS.SET", "{io}:name", "Ada");
  const [value] = await far.call("CS.GET", "{io}:name", "AFTER", position);
  assert.equal(value, "Ada");
  await Promise.all([near.quit(), far.quit()]);
}

for (const options of [{}, { RESP: 2 }, { RESP: 3 }]) {
  const [near, far] = await Promise.all(
    ports.map((port) => createClient({ url: `redis://127.0.0.1:${port}`, ...options }).connect()),
  );
  assert.equal(await near.set("{node}:n", "1", { EX: 100 }), "OK");
  assert.deepEqual(await near.multi().incr("{node}:n").get("{node}:n").exec(), [2, "2"]);
  assert.deepEqual(await near.mGet(["{node}:n", "node-absent"]), ["2", null]);
  await assert.rejects(near.sendCommand(["CS.SET", "{node}:n", "x", "IFVERSION", "0"]), /CONFLICT/);

  const [, position] = await near.sendCommand(["CS.SET", "{node}:name", "Ada"]);
  const [value] = await far.sendCommand(["CS.GET", "{node}:name", "AFTER", String(position)]);
  assert.equal(value, "Ada");
  await Promise.all([near.close(), far.close()]);
}
