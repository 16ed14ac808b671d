"""Writes the feed of finished turns to Parquet files. Run as many as you like, and kill them at any time."""

import argparse
import asyncio
import os
import signal
import uuid
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

import runnel
from runnel.turns import FeedEvent, Turns

GROUP = "billing"
TIME = pa.timestamp("ms")
SCHEMA = pa.schema(
    [
        ("key", pa.string()),
        ("conversation", pa.string()),
        ("status", pa.string()),
        ("usage", pa.map_(pa.string(), pa.float64())),
        ("created_at", TIME),
        ("started_at", TIME),
        ("ended_at", TIME),
    ]
)


def write(folder: Path, events: list[FeedEvent]) -> None:
    """The file is durable when this returns, and is never seen in part."""
    # A deleted turn has been paid for all the same.
    if not (rows := [event for event in events if event["type"] == "ended"]):
        return
    unfinished = folder / f"{uuid.uuid4()}.tmp"
    with open(unfinished, "wb") as file:
        pq.write_table(pa.Table.from_pylist(rows, SCHEMA), file)
        file.flush()
        os.fsync(file.fileno())
    unfinished.rename(unfinished.with_suffix(".parquet"))
    directory = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(directory)
    finally:
        os.close(directory)


async def main(folder: Path, topic: str, linger: float) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    stop = asyncio.Event()
    for number in (signal.SIGINT, signal.SIGTERM):
        asyncio.get_running_loop().add_signal_handler(number, stop.set)
    async with runnel.Client() as client:
        turns = await Turns.open(client, topic)
        await turns.subscribe(GROUP)
        print(f"Writing to {folder}", flush=True)
        await turns.consume(
            GROUP, lambda events: asyncio.to_thread(write, folder, events), linger=linger, stop=stop
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--topic", default="turns")
    parser.add_argument("--linger", type=float, default=10, help="seconds for which a file's events gather")
    asyncio.run(main(**vars(parser.parse_args())))
