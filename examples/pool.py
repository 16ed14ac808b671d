"""A worker pool with a rate limit for each user: at most two jobs a second, on however many workers.

With a cluster running, and after `pip install ./clients/python`: python examples/pool.py
"""

import asyncio
import time

import runnel

JOBS = {"ada": 6, "bo": 2, "cy": 3}
SECONDS_BETWEEN_JOBS = 0.5


async def main() -> None:
    async with runnel.Client() as client:
        for user, count in JOBS.items():
            for number in range(1, count + 1):
                await client.send(f"user/{user}", f"job {number}")

        pool = client.join(prefix="user/", concurrency=8)
        start, left = time.monotonic(), sum(JOBS.values())

        async def handle(loan: runnel.Loan) -> None:
            nonlocal left
            async for job in loan:
                print(f"{time.monotonic() - start:.2f} s  {loan.channel}  {job.text}")
                # This is the whole rate limit. The broker keeps it, so it binds every worker, and this
                # one is free for other users meanwhile.
                await loan.suspend(SECONDS_BETWEEN_JOBS, commit=job)
                left -= 1
                if left == 0:
                    pool.close()

        await pool.run(handle)


asyncio.run(main())
