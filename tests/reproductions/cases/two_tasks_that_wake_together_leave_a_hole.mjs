import { EventEmitter, on } from "node:events";

const { connect } = await import(process.argv[2]);
const client = await connect(process.argv[3]);
const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

async function answer(channel) {
  const [model, sends] = [new EventEmitter(), []];
  const tokens = () => on(model, "token", { close: ["end"] });
  async function note() {
    for await (const [token] of tokens()) {
      if (token !== "2") continue;
      const appending = client.append(channel, ["note"], { expectedLast: start });
      if (!process.env.CONTROL) await pause(1); // some other work
      await appending.catch(() => {});
    }
  }
  async function stream() {
    for await (const [token] of tokens()) sends.push(client.send(channel, token));
    await Promise.allSettled(sends);
  }
  const start = await client.send(channel, "");
  const tasks = [note(), stream()];
  for (const token of "012345") await pause(50), model.emit("token", token);
  await pause(50);
  model.emit("end");
  await Promise.all(tasks);
  return (await client.read(channel)).messages.map(({ text }) => text).join("");
}

const stored = [];
for (let number = 0; number < 10; number++) stored.push(await answer(`answer-${number}`));
console.log(JSON.stringify(stored));
await client.close();
