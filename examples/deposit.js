// Adds to a balance exactly once, however often the request is repeated: node deposit.js ID AMOUNT
const { readFileSync } = require("node:fs");
const Redis = require("ioredis");

const client = new Redis({
  host: process.env.KEELBOX_HOST,
  port: Number(process.env.KEELBOX_PORT),
  username: process.env.KEELBOX_TENANT,
  password: process.env.KEELBOX_SECRET,
  tls: { ca: readFileSync(process.env.KEELBOX_CA) },
});

// The record holds the balance, then the ids of the last 100 deposits.
async function deposit(id, amount) {
  for (;;) {
    const old = await client.get("account");
    const [balance, ...ids] = (old ?? "0").split(" ");
    if (ids.includes(id)) return Number(balance);
    const next = [Number(balance) + amount, id, ...ids.slice(0, 99)].join(" ");
    const condition = old === null ? ["NX"] : ["IFEQ", old];
    if (await client.set("account", next, ...condition)) return Number(balance) + amount;
  }
}

// ioredis reconnects and resends by itself. After an error, run this again with the same id.
deposit(process.argv[2], Number(process.argv[3]))
  .then((balance) => console.log(String(balance)))
  .finally(() => client.disconnect());
