const { connect } = await import(process.argv[2]);
const client = await connect(process.argv[3]);
const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
const words = ["a", "x".repeat(2 << 20), "c", "d"];

async function stream(channel) {
  const sends = [];
  for (const word of words) {
    await pause(1);
    sends.push(client.send(channel, word));
  }
  return sends;
}

let sends = [];
if (!process.env.CONTROL) sends = await stream("chat");
else
  for (const word of words) {
    await pause(1);
    sends.push(client.send("chat", word));
  }
let first;
try {
  for (const send of sends) await send;
} catch (error) {
  first = error.code;
}
const again = [];
for (const wait of [0, 1000, 3000]) {
  await pause(wait);
  again.push(await client.send("chat", "sorry").then(() => "ok", (error) => error.code));
}
console.log(JSON.stringify({ first, again, kept: sends.length }));
await client.close();
