// Writes an endless resumable stream, or reads it and says how it ended.
import { setTimeout as sleep } from "node:timers/promises";

const [entry, servers, role] = process.argv.slice(2);
const { connect } = await import(entry);
const { createResumableStreamContext } = await import(new URL("resumable-stream.js", entry));
const context = createResumableStreamContext({ client: await connect(servers) });
const model = () => new ReadableStream({ pull: async (controller) => controller.enqueue(await sleep(200, "word ")) });
const stream = await (role === "write" ? context.createNewResumableStream("42", model) : context.resumeExistingStream("42"));
console.log('"begun"');
console.log(JSON.stringify(await stream.pipeTo(new WritableStream()).then(() => "whole", (error) => error.reason)));
process.exit(0);
