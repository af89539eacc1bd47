// Runs jobs through a BullMQ worker in database 5, until its input ends. It prints a line after each round.
import assert from "node:assert/strict";
import { FlowProducer, Queue, QueueEvents, Worker } from "bullmq";

const connection = { host: "127.0.0.1", port: Number(process.argv[2]), db: 5 };
const fail = (error) => {
  throw error;
};
let ran = 0;
async function work(job) {
  ran++;
  if (job.name === "flaky" && job.attemptsMade === 0) throw new Error("once");
  return job.name === "parent" ? Object.values(await job.getChildrenValues())[0] : 2 * job.data;
}
const queue = new Queue("jobs", { connection, streams: { events: { maxLen: 200 } } }).on("error", fail);
const events = new QueueEvents("jobs", { connection }).on("error", fail);
const flows = new FlowProducer({ connection }).on("error", fail);
new Worker("jobs", work, { connection, concurrency: 2 }).on("error", fail);
await events.waitUntilReady();

let going = true;
process.stdin.on("end", () => (going = false)).resume();
for (let round = 1; going; round++) {
  const jobs = [
    await queue.add("plain", round),
    await queue.add("delayed", round, { delay: 5, priority: 2 }),
    await queue.add("flaky", round, { attempts: 2 }),
    (await flows.add({ name: "parent", queueName: "jobs", children: [{ name: "child", queueName: "jobs", data: round }] })).job,
  ];
  assert.deepEqual(await Promise.all(jobs.map((job) => job.waitUntilFinished(events))), Array(jobs.length).fill(2 * round));
  assert.equal(ran, 6 * round);
  assert.equal(await queue.getCompletedCount(), 5 * round);
  console.log(round);
}
process.exit();
