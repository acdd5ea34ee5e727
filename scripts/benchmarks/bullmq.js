// Fills a queue with so many jobs, and prints how many a second one worker does at a concurrency of 50.
const assert = require("node:assert/strict");
const { Queue, Worker } = require("bullmq");

const [connection, count] = [{ url: process.env.REDIS_URL }, Number(process.argv[2])];

(async () => {
  const [queue, done] = [new Queue("q", { connection }), new Set()];
  for (let first = 0; first < count; first += 500) {
    await queue.addBulk(Array.from({ length: Math.min(500, count - first) }, (_, n) => ({ name: "job", data: first + n })));
  }
  const worker = new Worker("q", async (job) => job.data, { connection, concurrency: 50 });
  // A worker fills its places one round trip at a time, so the first fifth is not timed.
  const [untimed, times] = [Math.ceil(count / 5), []];
  await new Promise((resolve, reject) => {
    worker.on("error", reject).on("failed", (_, error) => reject(error));
    worker.on("completed", (_, result) => times.push(performance.now()) && done.add(result).size == count && resolve());
  });
  assert.deepEqual([times.length, await queue.getCompletedCount()], [count, count]);
  console.log((1000 * (count - untimed)) / (times.at(-1) - times[untimed - 1]));
  await Promise.all([worker.close(), queue.close()]);
})();
