// For the mode `calls`: aborts its waits for messages, and streams sends whose results it never looks at, until a message says `end`.
const [entry, servers] = process.argv.slice(2);
const { connect } = await import(entry);

let [sent, complaints, cuts] = [0, 0, 0];
process.on("unhandledRejection", () => complaints++);
for (const level of ["warn", "error"]) console[level] = (...words) => (complaints += /send/i.test(words.join(" ")));

const client = await connect(servers);
const sender = setInterval(() => void client.send("typescript-unwatched", `${++sent}`), 10);
const hold = await client.attach("typescript");
const seqs = [];
for (let message; message?.text !== "end"; ) {
  const signal = AbortSignal.timeout([0, 1, 10, 1000][Math.floor(4 * Math.random())]);
  try {
    message = await hold.next({ signal });
    seqs.push(Number(message.position.seq));
  } catch (error) {
    if (error !== signal.reason) throw error;
    cuts++;
  }
}
clearInterval(sender);
await client.close();
console.log(JSON.stringify({ seqs, cuts, sent, complaints }));
