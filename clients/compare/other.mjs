// CPU time for the start, replays, large messages and pools.
import { equal } from "node:assert/strict";
const cpu = () => process.cpuUsage().user + process.cpuUsage().system;
const began = cpu();
const { connect } = await import(`${process.cwd()}/clients/typescript/dist/index.js`);
const client = await connect(undefined, { timeout: 60_000 });
const [figures, name] = [[`start ${((cpu() - began) / 1e3).toFixed(0)} ms`], `ts${process.pid}`];
async function timed(what, count, work) {
  const start = cpu();
  await work();
  figures.push(`${what} ${((cpu() - start) / count).toFixed(1)}`);
}
async function replay(channel, count) {
  let seq = 0;
  for await (const message of client.replay(channel)) equal(message.position.seq, ++seq);
  equal(seq, count);
}
const times = (length, call) => Promise.all(Array.from({ length }, (_, n) => call(n)));
await times(50, () => client.append(name, Array(1000).fill(Buffer.alloc(40))));
await timed("replay", 50_000, () => replay(name, 50_000));
await timed("send-500k", 100, async () => {
  for (let n = 0; n < 100; n++) await client.send(`${name}l`, Buffer.alloc(500_000));
});
await timed("replay-500k", 100, () => replay(`${name}l`, 100));
await times(3000, (n) => client.send(`${name}p${n}`, "job"));
await timed("loan", 3000, async () => {
  let done = 0;
  for await (const loan of client.join({ prefix: `${name}p`, concurrency: 64 })) {
    const last = loan.commit(await loan.next());
    loan.release();
    if (++done === 3000) return last;
  }
});
console.log(figures.join(", "));
await client.close();
