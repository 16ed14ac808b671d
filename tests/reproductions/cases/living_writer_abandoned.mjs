// As `writer`, it writes resumable streams whose model thinks until its input has a line. As `reader`, it resumes them.
import { once } from "node:events";

const [entry, servers, role, prefix, count, abandonAfter] = process.argv.slice(2);
const { connect } = await import(entry);
const { createResumableStreamContext } = await import(new URL("resumable-stream.js", entry));
const client = await connect(servers);
const options = abandonAfter === "default" ? {} : { abandonAfter: Number(abandonAfter) };
const context = createResumableStreamContext({ client, ...options });
const writeErrors = [];
console.error = (...words) => writeErrors.push(String(words.at(-1)));

const hasThought = role === "writer" && once(process.stdin, "data");
const model = () =>
  new ReadableStream({
    start: (controller) => controller.enqueue("Let me think. "),
    async pull(controller) {
      await hasThought;
      controller.enqueue("Done.");
      controller.close();
    },
  });

async function outcome(stream) {
  let text = "";
  try {
    for await (const piece of stream) text += piece;
    return text === "Let me think. Done." ? "whole" : `wrong: ${text}`;
  } catch (error) {
    return error.reason ?? error.code;
  }
}

const ids = Array.from({ length: Number(count) }, (_, number) => `${prefix}-${number}`);
const open = (id) => (role === "writer" ? context.createNewResumableStream(id, model) : context.resumeExistingStream(id));
const outcomes = (await Promise.all(ids.map(open))).map(outcome);
console.log(JSON.stringify("ready"));
console.log(JSON.stringify({ outcomes: await Promise.all(outcomes), writeErrors }));
process.exit(0);
