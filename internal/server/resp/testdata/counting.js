// Counts through a gateway with ioredis and node-redis at their default settings, until its input ends.
// Each has one connection that many callers share. It prints a line whenever all have counted further.
import assert from "node:assert/strict";
import Redis from "ioredis";
import { createClient } from "redis";

const port = Number(process.argv[2]);
const io = new Redis(port);
const node = await createClient({ url: `redis://127.0.0.1:${port}` }).connect();
io.on("reconnecting", () => assert.fail("ioredis lost its connection"));
node.on("reconnecting", () => assert.fail("node-redis lost its connection"));

let going = true;
process.stdin.on("end", () => (going = false)).resume();
for (let want = 1; going; want++) {
  const count = async (client, key) => {
    const [sum, seen] = await Promise.all([client.incr(key), client.get(key)]);
    assert.deepEqual([sum, seen], [want, String(want)]);
  };
  await Promise.all(Array.from({ length: 8 }, (_, i) => [count(io, `io-${i}`), count(node, `node-${i}`)]).flat());
  console.log(want);
}
assert.equal(await io.del("io-0", "io-1", "io-2"), 3);
assert.equal(await node.unlink(["node-0", "node-1", "node-2"]), 3);
await Promise.all([io.quit(), node.close()]);
