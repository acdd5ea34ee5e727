// Adds to a balance exactly once, however often the request is repeated: node deposit.js ID AMOUNT
const { readFileSync } = require("node:fs");
const Redis = require("ioredis");

const client = new Redis({
  host: process.env.KEELBOX_HOST,
  port: Number(process.env.KEELBOX_PORT),
  username: process.env.KEELBOX_TENANT,
  password: process.env.KEELBOX_SECRET,
  tls: { ca: readFileSync(process.env.KEELBOX_CA) },
  autoResendUnfulfilledCommands: false,
  commandTimeout: 5000,
});

// The account holds the balance and the last deposit's id. Each earlier id has a key of its own.
async function deposit(id, amount) {
  for (;;) {
    const [old, isPaid] = await client.mget("account", `paid:${id}`);
    const [, balance, lastId] = (old ?? "0").match(/^(\S+) ?(.*)$/s);
    if (isPaid || lastId === String(id)) return Number(balance);
    if (lastId) await client.set(`paid:${lastId}`, 1);
    const next = Number(balance) + amount;
    const condition = old === null ? ["NX"] : ["IFEQ", old];
    if (await client.set("account", `${next} ${id}`, ...condition)) return next;
  }
}

// ioredis connects again by itself. A command that was lost with its connection fails.
async function main() {
  for (let attemptsLeft = 29; ; attemptsLeft--) {
    try {
      return await deposit(process.argv[2], Number(process.argv[3]));
    } catch (error) {
      if (!attemptsLeft || !/^(TRYAGAIN|FENCED|UNKNOWN|Command (timed out|aborted))/.test(error.message)) throw error;
      await new Promise((resolve) => setTimeout(resolve, 500));
    }
  }
}

main()
  .then((balance) => console.log(String(balance)))
  .finally(() => client.disconnect());
