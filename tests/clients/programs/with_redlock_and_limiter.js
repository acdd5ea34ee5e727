// redlock and rate-limiter-flexible.
const assert = require("node:assert/strict");
const Redis = require("ioredis");
const { RateLimiterRedis, RateLimiterRes } = require("rate-limiter-flexible");
const { createClient } = require("redis");
const Redlock = require("redlock");

const url = process.env.REDIS_URL;

async function locks(client) {
  const redlock = new Redlock([client]);
  const held = await (await redlock.lock("resource", 60000)).extend(120000);
  assert.ok((await client.pttl("resource")) > 60000);
  await assert.rejects(new Redlock([client], { retryCount: 0 }).lock("resource", 60000), Redlock.LockError);
  await held.unlock();
  const next = await redlock.lock("resource", 60000);
  await assert.rejects(held.unlock(), Redlock.LockError);
  await next.unlock();
}

async function limit(options) {
  const limiter = new RateLimiterRedis({ points: 10, duration: 600, ...options });
  const tries = await Promise.allSettled(Array.from({ length: 30 }, () => limiter.consume("user")));
  const left = tries.flatMap((it) => it.value?.remainingPoints ?? []);
  assert.deepEqual(left.sort(), [0, 1, 2, 3, 4, 5, 6, 7, 8, 9]);
  assert.equal(tries.filter((it) => it.reason instanceof RateLimiterRes && it.reason.msBeforeNext > 500000).length, 20);
  assert.ok(await limiter.delete("user"));
}

(async () => {
  const [ioredis, nodeRedis] = [new Redis(url), await createClient({ url }).connect()];
  await locks(ioredis);
  await limit({ storeClient: ioredis });
  await limit({ storeClient: nodeRedis, useRedisPackage: true });
  await Promise.all([ioredis.quit(), nodeRedis.close()]);
  console.log("done");
})();
