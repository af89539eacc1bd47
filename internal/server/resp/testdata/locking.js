// Uses redlock and rate-limiter-flexible until its input ends. It prints a line whenever both have counted further.
import assert from "node:assert/strict";
import Redis from "ioredis";
import { RateLimiterRedis } from "rate-limiter-flexible";
import { createClient } from "redis";
import Redlock from "redlock";

const port = Number(process.argv[2]);
const io = new Redis(port);
const node = await createClient({ url: `redis://127.0.0.1:${port}` }).connect();
const redlock = new Redlock([io], { retryCount: -1, retryDelay: 2, retryJitter: 2 });
const limit = { points: 2, duration: 3600 };
const limiters = [
  new RateLimiterRedis({ ...limit, storeClient: io }),
  new RateLimiterRedis({ ...limit, storeClient: node, useRedisPackage: true }),
];

async function count() {
  let lock = await redlock.acquire(["{js}lock", "{js}other"], 60_000);
  const seen = Number(await io.get("js-guarded"));
  lock = await lock.extend(60_000);
  await io.set("js-guarded", seen + 1);
  await lock.release();
}

// A refusal is the limiter's result, and any other rejection is an Error.
const consume = (limiter, user) => limiter.consume(user).then(() => 1, (why) => (why instanceof Error ? Promise.reject(why) : 0));

let going = true;
process.stdin.on("end", () => (going = false)).resume();
for (let round = 1; going; round++) {
  await Promise.all([count(), count()]);
  assert.equal(await io.get("js-guarded"), String(2 * round));
  const passed = await Promise.all([...limiters, ...limiters, ...limiters].map((limiter) => consume(limiter, round)));
  assert.equal(passed.filter(Boolean).length, limit.points);
  const { consumedPoints, msBeforeNext } = await limiters[0].get(round);
  assert.ok(consumedPoints === passed.length && msBeforeNext > 0);
  console.log(round);
}
await Promise.all([io.quit(), node.close()]);
