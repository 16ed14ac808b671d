// A worker pool with a rate limit for each user: at most two jobs a second, on however many workers.
//
// With a cluster running, in this folder: npm install && npm start

import { connect } from "runnel-client";

const JOBS = { ada: 6, bo: 2, cy: 3 };
const MS_BETWEEN_JOBS = 500;

await using client = await connect();

let left = 0;
for (const [user, count] of Object.entries(JOBS)) {
  for (let number = 1; number <= count; number++) await client.send(`user/${user}`, `job ${number}`);
  left += count;
}

const pool = client.join({ prefix: "user/", concurrency: 8 });
const start = performance.now();

await pool.run(async (loan) => {
  for await (const job of loan) {
    console.log(`${((performance.now() - start) / 1000).toFixed(2)} s  ${loan.channel}  ${job.text}`);
    // This is the whole rate limit. The broker keeps it, so it binds every worker, and this one is free
    // for other users meanwhile.
    await loan.suspend(MS_BETWEEN_JOBS, { commit: job });
    if (--left === 0) pool.close();
  }
});
