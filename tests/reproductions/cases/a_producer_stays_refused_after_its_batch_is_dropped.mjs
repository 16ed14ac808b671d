const { connect } = await import(process.argv[2]);
const client = await connect(process.argv[3]);
const pause = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
const SECONDS = 35;
let [batches, tick, stored, refused, lastRefusal, mayGoOn] = [[], 0, 0, 0, 0, true];
await client.send("log", "start");
const began = Date.now();

// The producer sends a batch, and the next one only when that has been checked.
async function produce() {
  while (Date.now() - began < SECONDS * 1000) {
    await pause(100);
    if (!mayGoOn) continue;
    mayGoOn = false;
    const first = ++tick === 100 ? "x".repeat(20 << 20) : "a";
    batches.push([first, "b", "c"].map((body) => client.send("log", body)));
  }
}
async function check() {
  const batch = batches.shift();
  if (!batch) return;
  try {
    if (process.env.CONTROL) await Promise.all(batch);
    else for (const send of batch) await send;
    stored++;
  } catch (error) {
    refused++;
    lastRefusal = Date.now() - began;
  }
  mayGoOn = true;
}
const checking = setInterval(check, 20);
await produce();
await pause(300);
clearInterval(checking);
console.log(JSON.stringify({ stored, refused, lastRefusal }));
await client.close();
