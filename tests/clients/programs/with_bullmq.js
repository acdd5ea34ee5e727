// BullMQ: plain, delayed, urgent, repeated, failing and dependent jobs, and their events.
const assert = require("node:assert/strict");
const { FlowProducer, Queue, QueueEvents, Worker } = require("bullmq");

const connection = { url: process.env.REDIS_URL };

(async () => {
  const [queue, events, flows] = [new Queue("q", { connection }), new QueueEvents("q", { connection, lastEventId: "0" }), new FlowProducer({ connection })];
  events.setMaxListeners(0);
  queue.setMaxListeners(0);
  const jobs = await queue.addBulk(Array.from({ length: 50 }, (_, n) => ({ name: "double", data: { n, text: "é\u{1f600}" } })));
  await queue.add("later", { n: 0 }, { priority: 2 });
  await queue.add("sooner", { n: 0 }, { priority: 1 });
  for (const n of [1, 2]) await queue.add("once", { n }, { deduplication: { id: "same" } });

  const begun = [];
  const work = async (job) => {
    begun.push(job.name);
    await job.updateProgress(50);
    if (job.name == "doomed" || (job.name == "flaky" && job.attemptsMade == 0)) throw new Error("it broke");
    if (job.name == "sum") return Object.values(await job.getChildrenValues()).reduce((a, b) => a + b);
    return 2 * job.data.n;
  };
  const worker = new Worker("q", work, { connection });
  worker.on("error", assert.ifError);
  const result = async (job) => (await job).waitUntilFinished(events);
  assert.deepEqual(await Promise.all(jobs.map(result)), jobs.map((_, n) => 2 * n));
  assert.deepEqual([(await queue.getWorkers()).map((it) => it.name), await queue.getWorkersCount()], [["q"], 1]);
  assert.equal(await result(queue.add("delayed", { n: 4 }, { delay: 100 })), 8);
  assert.equal(await result(queue.add("flaky", { n: 5 }, { attempts: 2, backoff: 50 })), 10);
  await assert.rejects(result(queue.add("doomed", {})), /it broke/);
  const children = [1, 2, 3].map((n) => ({ name: "double", queueName: "q", data: { n } }));
  assert.equal(await result((await flows.add({ name: "sum", queueName: "q", children })).job), 12);
  assert.deepEqual(begun.filter((name) => ["once", "sooner", "later"].includes(name)), ["once", "sooner", "later"]);
  assert.deepEqual(await queue.getJobCounts("completed", "failed", "active"), { completed: 59, failed: 1, active: 0 });
  assert.equal((await queue.getJob(jobs[0].id)).data.text, "é\u{1f600}");

  const ticked = new Promise((done) => worker.on("completed", () => begun.filter((name) => name == "tick").length > 1 && done()));
  await queue.upsertJobScheduler("tick", { every: 100 }, { name: "tick", data: { n: 0 } });
  await ticked;
  await worker.close();
  await queue.obliterate({ force: true });
  assert.equal(await queue.getCompletedCount(), 0);
  await Promise.all([queue, events, flows].map((it) => it.close()));
  console.log("done");
})();
