// Answers turns through the TypeScript library, as auditor/agents.py expects. It uses only what docs/build/turns.md describes.

import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "../../../clients/typescript/dist/index.js";
import { Turns } from "../../../clients/typescript/dist/turns/index.js";

async function* answer(turn) {
  const written = turn.content.resumes ? turn.resume().split(" ").length - 1 : 0;
  for (let word = written; word < turn.content.words; word++) {
    await sleep(50);
    yield `${turn.history.length}.${word} `;
  }
}

const turns = await Turns.open(await connect(process.argv[2]));
await turns.serve(answer);
