// AG-UI's own client, which checks the order of events. It makes one run for each line of its input.
import { createInterface } from "node:readline";

import { HttpAgent } from "@ag-ui/client";

const agent = new HttpAgent({ url: process.argv[2], threadId: "c" });
const print = (value) => console.log(JSON.stringify(value));
for await (const line of createInterface({ input: process.stdin })) {
  const { message, resume, state } = JSON.parse(line);
  if (state) agent.setState(state);
  if (message) agent.addMessage({ id: `id/${message}`, role: "user", content: message });
  await agent.runAgent({ resume }, { onEvent: ({ event }) => print(event) });
  print({ type: "result", messages: agent.messages, state: agent.state });
}
