// express-session through connect-redis, and keyv. Each is set up as the guide says, and must report a write that is refused.
const assert = require("node:assert/strict");
const { once } = require("node:events");
const { setTimeout: sleep } = require("node:timers/promises");
const { createKeyv } = require("@keyv/redis");
const { RedisStore } = require("connect-redis");
const express = require("express");
const session = require("express-session");
const { createClient } = require("redis");

const url = process.env.REDIS_URL;
const TOO_LARGE = "x".repeat(2 << 20);

async function sessions() {
  const client = await createClient({ url }).connect();
  const store = new RedisStore({ client });
  const app = express();
  app.use(session({ store, secret: "only for this test", resave: false, saveUninitialized: false }));
  app.get("/visit", (request, response) => response.json((request.session.visits = (request.session.visits ?? 0) + 1)));
  app.get("/look", (request, response) => response.json(request.session.visits ?? 0));
  app.get("/leave", (request, response) => request.session.destroy(() => response.json(0)));
  app.get("/hoard", (request, response, next) => {
    request.session.hoard = TOO_LARGE;
    request.session.save((error) => (error ? next(error) : response.json("stored")));
  });
  app.use((error, request, response, next) => request.session.reload(() => response.json(error.message.split(" ")[0])));
  const server = app.listen(0, "127.0.0.1");
  await once(server, "listening");
  let cookie = "";
  const get = async (path) => {
    const response = await fetch(`http://127.0.0.1:${server.address().port}${path}`, { headers: { cookie } });
    cookie = response.headers.get("set-cookie")?.split(";")[0] ?? cookie;
    return response.json();
  };
  assert.deepEqual([await get("/visit"), await get("/visit"), await get("/look")], [1, 2, 2]);
  assert.equal(await store.length(), 1);
  assert.ok((await client.ttl((await client.keys("sess:*"))[0])) > 86000);
  assert.equal(await get("/hoard"), "ERR");
  await get("/leave");
  assert.equal(await get("/look"), 0);
  server.close();
  await client.quit();
}

async function keyv() {
  const store = createKeyv(url, { namespace: "app", throwOnErrors: true });
  await assert.rejects(store.set("refused", TOO_LARGE), /over its limit/);
  await assert.rejects(store.get("k".repeat(2000)), /over its limit/);
  store.on("error", assert.ifError);
  await store.set("kept", { a: 1 });
  await store.set("long", 2, 60000);
  await store.setMany([{ key: "short", value: 3, ttl: 200 }, { key: "other", value: 4, ttl: 60000 }]);
  await sleep(400);
  assert.deepEqual(await store.getMany(["kept", "long", "short", "other"]), [{ a: 1 }, 2, undefined, 4]);
  assert.ok((await store.has("long")) && (await store.delete("long")) && !(await store.has("long")));
  await store.clear();
  assert.equal(await store.get("kept"), undefined);
  await store.disconnect();
}

sessions().then(keyv).then(() => console.log("done"));
