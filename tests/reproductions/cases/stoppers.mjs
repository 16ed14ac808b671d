// Makes the stop or the interrupting send that each line of its input asks for, and reports the outcome.
import { createInterface } from "node:readline";

const [entry, servers] = process.argv.slice(2);
const { connect } = await import(entry);
const { Turns } = await import(new URL("turns/index.js", entry));
const turns = await Turns.open(await connect(servers));
console.log(JSON.stringify("ready"));
for await (const line of createInterface({ input: process.stdin })) {
  const [way, name, id] = JSON.parse(line);
  const call = way === "stop" ? turns.stop(name, id ?? undefined) : turns.send(name, "count 1", { id, whenBusy: "interrupt" });
  console.log(JSON.stringify(await call.then(() => "ok", (error) => `${error.name} ${error.code}`)));
}
