const { connect } = await import(process.argv[2]);
const { Turns } = await import(new URL("turns/index.js", process.argv[2]));
const ops = await connect(process.argv[3]);
await Turns.open(ops);
const client = await connect(process.argv[3], { token: process.argv[4] });
const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
const turns = await Turns.open(client);
const [COUNT, runs] = [60, new Map()];
let [fill, running, late] = [undefined, 0, 0];
const isFull = new Promise((resolve) => (fill = resolve));

async function* answer(turn) {
  const number = Number(turn.conversation);
  const step = (name, work) =>
    turn.step(name, async () => {
      runs.set(`${number} ${name}`, (runs.get(`${number} ${name}`) ?? 0) + 1);
      late += turn.signal.aborted;
      await work?.();
      return null;
    });
  await Promise.all([
    step("search", () => (running++, isFull.then(() => pause(11_000 + 130 * number)))),
    isFull.then(() => pause(20 * number)).then(() => step("book")),
    isFull.then(() => pause(20 * number + 600)).then(() => step("mail")),
  ]);
  yield "done";
}

for (let number = 0; number < COUNT; number++) await turns.send(String(number), "?");
await client.send("0", "x".repeat(100_000), { topic: "turns" });
void turns.serve(answer);
while (running < COUNT) await pause(50);
if (!process.env.CONTROL) {
  await ops.admin.setTopic("turns", { quotaStoredBytes: 20_000 });
  while (await client.send("0", "x", { topic: "turns" }).catch(() => false)) await pause(100);
  await pause(3000);
}
fill();
await pause(13_000);
await ops.admin.setTopic("turns", { quotaStoredBytes: 0 });
await pause(14_000);
let completed = 0;
for (let number = 0; number < COUNT; number++) completed += (await turns.read(String(number)))[0].status === "completed";
console.log(JSON.stringify({ completed, late, twice: [...runs].filter(([, count]) => count > 1).map(([name]) => name) }));
process.exit();
