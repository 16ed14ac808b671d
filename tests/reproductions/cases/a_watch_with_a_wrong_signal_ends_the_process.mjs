const [, , entry, servers] = process.argv;
const { connect } = await import(entry);
const { Turns } = await import(new URL("turns/index.js", entry));
const turns = await Turns.open(await connect(servers));
const controller = new AbortController();
try {
  for await (const _ of turns.watch("chat", { signal: process.env.CONTROL ? controller.signal : controller })) break;
  console.log("no-error");
} catch {
  console.log("caught");
}
await new Promise((resolve) => setTimeout(resolve, 200));
console.log("alive");
process.exit(0);
