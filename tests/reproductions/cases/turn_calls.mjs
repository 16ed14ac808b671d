// Makes the call that each line of its input asks for, without waiting for earlier ones, and reports each outcome.
import { createInterface } from "node:readline";

const [entry, servers] = process.argv.slice(2);
const { connect } = await import(entry);
const { Turns } = await import(new URL("turns/index.js", entry));
const turns = await Turns.open(await connect(servers));
const calls = {
  stop: (name) => turns.stop(name),
  queue: (name) => turns.send(name, "count 1"),
  interrupt: (name) => turns.send(name, "count 1", { whenBusy: "interrupt" }),
  serve: () => void turns.serve(async function* () { yield "1 "; }),
};
console.log(JSON.stringify("ready"));
for await (const line of createInterface({ input: process.stdin })) {
  const [call, name] = JSON.parse(line);
  Promise.resolve(calls[call](name)).then(() => "ok", String).then((outcome) => console.log(JSON.stringify(outcome)));
}
process.exit();
