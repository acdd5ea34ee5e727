// Runs each line of input as a pipeline, in ioredis or node-redis at its defaults, and prints a line with the replies.
const { createInterface } = require("node:readline");

const [library, url] = process.argv.slice(2);
const failure = (error) => ({ error: error.message });
const brief = (reply) => (typeof reply === "string" && reply.length > 100 ? reply.length : reply);

async function ioredis() {
  const client = new (require("ioredis"))(url).on("error", () => {});
  await client.ping();
  return async (commands, isTransaction) => {
    const named = commands.map(([name, ...words]) => [name.toLowerCase(), ...words]);
    const replies = await (isTransaction ? client.multi(named) : client.pipeline(named)).exec();
    return replies ? replies.map(([error, reply]) => (error ? failure(error) : reply)) : commands.map(() => null);
  };
}

async function nodeRedis() {
  const client = await require("redis").createClient({ url }).on("error", () => {}).connect();
  return (commands, isTransaction) =>
    isTransaction
      ? commands.reduce((multi, command) => multi.addCommand(command), client.multi()).exec()
      : Promise.all(commands.map((command) => client.sendCommand(command).catch(failure)));
}

(library === "ioredis" ? ioredis : nodeRedis)().then(async (run) => {
  console.log("ready");
  for await (const line of createInterface({ input: process.stdin })) {
    const [commands, isTransaction] = JSON.parse(line);
    const replies = await run(commands, isTransaction).catch((error) => commands.map(() => failure(error)));
    console.log(JSON.stringify(replies.map(brief)));
  }
  process.exit();
});
