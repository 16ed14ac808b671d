"""CPU time for the start, replays, large messages and pools."""
import asyncio, os, time
began = time.process_time()
import runnel

async def main():
    async with runnel.Client(timeout=60) as client:
        figures, name = [f"start {(time.process_time() - began) * 1e3:.0f} ms"], f"py{os.getpid()}"
        async def timed(what, count, work):
            start = time.process_time()
            await work
            figures.append(f"{what} {(time.process_time() - start) * 1e6 / count:.1f}")
        async def replay(channel, count):
            assert [m.position.seq async for m in client.replay(channel)] == list(range(1, count + 1))
        async def large():
            for _ in range(100):
                await client.send(name + "l", bytes(500_000))
        async def borrow():
            done = 0
            async for loan in client.join(prefix=name + "p", concurrency=64):
                async with loan:
                    last = loan.commit(await loan.next())
                if (done := done + 1) == 3000:
                    return await last
        await asyncio.gather(*[client.append(name, [os.urandom(40)] * 1000) for _ in range(50)])
        await timed("replay", 50_000, replay(name, 50_000))
        await timed("send-500k", 100, large())
        await timed("replay-500k", 100, replay(name + "l", 100))
        await asyncio.gather(*[client.send(f"{name}p{n}", "job") for n in range(3000)])
        await timed("loan", 3000, borrow())
        print(", ".join(figures))

asyncio.run(main())
