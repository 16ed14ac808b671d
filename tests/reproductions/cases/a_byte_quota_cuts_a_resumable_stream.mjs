// Writes one resumable stream, reads it twice, and prints what each reader got.
import { setTimeout as sleep } from "node:timers/promises";

const [entry, servers] = process.argv.slice(2);
const { connect } = await import(entry);
const { createResumableStreamContext } = await import(new URL("resumable-stream.js", entry));
const context = createResumableStreamContext({ client: await connect(servers) });
let count = 0;
const model = () =>
  new ReadableStream({
    async pull(controller) {
      await sleep(count === 1 ? 300 : 10);
      count++ < 400 ? controller.enqueue("word ".repeat(count === 1 ? 4000 : 200)) : controller.close();
    },
  });

async function outcome(stream) {
  let [text, ending] = ["", ""];
  try {
    for await (const piece of stream) text += piece;
  } catch (error) {
    ending = `, and then ${error.reason ?? error.code}`;
  }
  return `${text.length / "word ".length} words${ending}`;
}

const streams = [await context.createNewResumableStream("42", model), await context.resumeExistingStream("42")];
console.log(JSON.stringify(await Promise.all(streams.map(outcome))));
process.exit(0);
