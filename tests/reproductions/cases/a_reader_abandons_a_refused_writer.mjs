// Writes one resumable stream, and reads it through a client with another token.
import { setTimeout as sleep } from "node:timers/promises";

const [entry, servers] = process.argv.slice(2);
const { connect } = await import(entry);
const { createResumableStreamContext } = await import(new URL("resumable-stream.js", entry));
const writer = createResumableStreamContext({ client: await connect(servers) });
const reader = createResumableStreamContext({ client: await connect(servers, { token: process.env.READER }) });
let count = 0;
const model = () =>
  new ReadableStream({
    async pull(controller) {
      await sleep(20);
      count++ < 200 ? controller.enqueue(count === 10 ? "x".repeat(200_000) + "word " : "word ") : controller.close();
    },
  });

async function outcome(stream) {
  let [text, ending] = ["", ""];
  try {
    for await (const piece of stream) text += piece;
  } catch (error) {
    ending = `, and then ${error.reason ?? error.code}`;
  }
  return `${text.split("word ").length - 1} words${ending}`;
}

const streams = [await writer.createNewResumableStream("42", model), await reader.resumeExistingStream("42")];
console.log(JSON.stringify(await Promise.all(streams.map(outcome))));
process.exit(0);
