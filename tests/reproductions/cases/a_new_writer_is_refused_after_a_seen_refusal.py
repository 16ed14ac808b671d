"""A Python application sees its writer's refusal, and goes on from `stored` with a new writer, which is refused too.

The promise (docs/reference/semantics.md, Writers and Pipelined sends): after a refusal "a new writer can go on from there", and a
refusal blocks the channel only "until you have seen it". The trigger is one message that is too large, which the
application leaves out. With CONTROL=1 the application makes an unrelated call before it writes again.
"""

import asyncio
import os

from cluster import Cluster
from verdict import judge, require, say

import runnel
import runnel.blocking

IS_CONTROL = bool(os.environ.get("CONTROL"))
WORDS, ROUNDS = ["one", "two", "x" * (2 << 20), "three", "four"], 10


async def with_asyncio(servers):
    refusals = []
    async with runnel.Client(servers) as client:
        for channel in (f"async-{n}" for n in range(ROUNDS)):
            try:
                async with client.writer(channel) as writer:
                    for word in WORDS:
                        await writer.write(word)
            except runnel.Refused as error:
                require(
                    error.code.name == "MESSAGE_TOO_LARGE" and writer.stored == 2,
                    f"{error!r}, {writer.stored}",
                )
            if IS_CONTROL:
                client.stats()
            try:
                async with client.writer(channel) as second:
                    for word in WORDS[writer.stored + 1 :]:
                        await second.write(word)
            except runnel.Refused as error:
                refusals.append(error.code.name)
    return refusals


def with_threads(servers):
    refusals = []
    with runnel.blocking.Client(servers) as client:
        for channel in (f"blocking-{n}" for n in range(ROUNDS)):
            try:
                with client.writer(channel) as writer:
                    for word in WORDS:
                        writer.write(word)
            except runnel.Refused as error:
                require(
                    error.code.name == "MESSAGE_TOO_LARGE" and writer.stored == 2,
                    f"{error!r}, {writer.stored}",
                )
            if IS_CONTROL:
                client.stats()
            try:
                with client.writer(channel) as second:
                    for word in WORDS[writer.stored + 1 :]:
                        second.write(word)
            except runnel.Refused as error:
                refusals.append(error.code.name)
    return refusals


servers = Cluster(3, shards=3).servers
first, second = asyncio.run(with_asyncio(servers)), with_threads(servers)
say("asyncio:", first)
say("blocking:", second)
judge(
    not first and not second,
    f"After a refusal that it had seen, the application's new writer was refused {len(first)} "
    f"times of {ROUNDS} with asyncio, and {len(second)} times of {ROUNDS} with the blocking client.",
)
