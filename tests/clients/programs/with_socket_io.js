// Two Socket.IO servers that share their rooms, one through node-redis and one through ioredis.
const assert = require("node:assert/strict");
const { once } = require("node:events");
const { createServer } = require("node:http");
const { createAdapter, createShardedAdapter } = require("@socket.io/redis-adapter");
const Redis = require("ioredis");
const { createClient } = require("redis");
const { Server } = require("socket.io");
const { io } = require("socket.io-client");

const url = process.env.REDIS_URL;

async function serve(adapt, connect) {
  const [publisher, subscriber] = [await connect(), await connect()];
  const http = createServer().listen(0, "127.0.0.1");
  const server = new Server(http, { adapter: adapt(publisher, subscriber) });
  server.on("connection", (socket) => socket.join("room"));
  await once(http, "listening");
  const browser = io(`http://127.0.0.1:${http.address().port}`);
  await once(browser, "connect");
  await subscriber.ping();
  return { server, browser };
}

async function main() {
  for (const adapt of [createAdapter, createShardedAdapter]) {
    const both = [await serve(adapt, () => createClient({ url }).connect()), await serve(adapt, () => new Redis(url))];
    for (const [number, { server }] of both.entries()) {
      const heard = Promise.all(both.map(({ browser }) => once(browser, "news")));
      server.to("room").emit("news", number);
      assert.deepEqual(await heard, [[number], [number]]);
      assert.equal((await server.in("room").fetchSockets()).length, 2);
    }
  }
  console.log("done");
  process.exit();
}

main();
