// Uses keyv in database 2, and ioredis in two others, until its input ends. It prints a line after each round.
import assert from "node:assert/strict";
import { createKeyv } from "@keyv/redis";
import Redis from "ioredis";

const port = Number(process.argv[2]);
const keyv = createKeyv(`redis://127.0.0.1:${port}/2`, { namespace: "cache" });
keyv.on("error", (error) => assert.fail(error));
const others = [3, 4].map((db) => new Redis({ port, db }));
const keys = Array.from({ length: 20 }, (_, i) => `item-${i}`);
const absent = keys.map(() => undefined);

let going = true;
process.stdin.on("end", () => (going = false)).resume();
for (let round = 1; going; round++) {
  const entries = keys.map((key) => ({ key, value: key + round, ttl: 600_000 }));
  for (const remove of [() => keyv.deleteMany(keys), () => keyv.clear()]) {
    await keyv.setMany(entries);
    assert.deepEqual(await keyv.getMany(keys), entries.map(({ value }) => value));
    assert.equal((await keyv.getMany([...Array(1500).fill("absent"), keys[0]])).at(-1), entries[0].value);
    await remove();
    assert.deepEqual(await keyv.getMany(keys), absent);
  }
  assert.deepEqual(await Promise.all(others.map((db) => db.incr("same"))), [round, round]);
  console.log(round);
}
await Promise.all([keyv.disconnect(), ...others.map((db) => db.quit())]);
