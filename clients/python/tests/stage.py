"""Three scripted nodes with one data shard. They welcome and answer pings, and a test does the rest."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Awaitable
from typing import Any

import pytest
from cluster import PATIENCE

import runnel
from runnel.wire import runnel_pb2 as pb
from runnel.wire.cluster_pb2 import Cluster, Member, Shard

PREAMBLE = b"RUNNELC\x02"
SHARD = 1
TOKEN = 50


def at(seq: int) -> pb.Position:
    return pb.Position(life=1, seq=seq)


def error(code: int) -> pb.Error:
    wire = pb.Error(message="as scripted")
    wire.code = code  # type: ignore[assignment]
    return wire


async def failure(call: Awaitable[object]) -> tuple[type[runnel.Error], runnel.Code]:
    with pytest.raises(runnel.Error) as raised:
        await call
    return type(raised.value), raised.value.code


class Node:
    server: asyncio.Server
    writer: asyncio.StreamWriter

    def __init__(self, number: int, stage: Stage) -> None:
        self.number, self.stage = number, stage
        self.address = ""
        self.hellos: list[pb.Hello] = []
        self.is_connected = False
        self.answers_pings = True
        # How many more times it takes the client's access token for expired.
        self.refusals = 0
        self.reads = asyncio.Event()
        self.reads.set()
        self.requests: asyncio.Queue[pb.Request] = asyncio.Queue()

    async def start(self) -> None:
        self.server = await asyncio.start_server(self._serve, "127.0.0.1", 0)
        self.address = f"127.0.0.1:{self.server.sockets[0].getsockname()[1]}"

    def push(self, **event: Any) -> None:
        frame = pb.ServerFrame(events=[pb.Event(**event)]).SerializeToString()
        self.writer.write(len(frame).to_bytes(4, "big") + frame)

    async def expect(self, kind: str) -> pb.Request:
        """The very next request must be of this kind."""
        request = await asyncio.wait_for(self.requests.get(), PATIENCE)
        assert request.WhichOneof("kind") == kind, request
        return request

    async def call(self, kind: str) -> pb.Call:
        call = (await self.expect("call")).call
        assert call.WhichOneof("kind") == kind, call
        return call

    async def open(self, term: int = 1, session: int = 7, invites: bool = False) -> pb.Open:
        request = (await self.expect("open")).open
        shard, attempt = request.shard, request.attempt
        self.push(opened=pb.Opened(shard=shard, term=term, session=session, attempt=attempt, invites=invites))
        return request

    def answer(self, call: pb.Call, **kind: Any) -> None:
        self.push(answer=pb.Answer(shard=call.shard, number=call.number, **(kind or {"done": pb.Empty()})))

    def grant(self, call: pb.Call, token: int = TOKEN, round: int = 1) -> None:
        self.answer(call, held=pb.Held(token=token, round=round, committed=at(0)))

    def deliver(self, *seqs: int, body: bytes = b"") -> None:
        for seq in seqs:
            message = pb.Message(position=at(seq), body=body)
            self.push(delivery=pb.Delivery(shard=SHARD, token=TOKEN, message=message))

    def finish(self, seq: int) -> None:
        self.push(finished=pb.Finished(shard=SHARD, token=TOKEN, end=at(seq)))

    async def settle(self, client: runnel.Client) -> None:
        """Returns once the client has heard all that was pushed, and fails if it had anything to say."""
        for _ in range(2):
            done = client.resume("settle")
            self.answer(await self.call("resume"))
            await done

    async def _serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        task = asyncio.current_task()
        assert task is not None
        self.stage.tasks.append(task)
        with contextlib.closing(writer), contextlib.suppress(EOFError, ConnectionError):
            assert await reader.readexactly(8) == PREAMBLE
            while await self.reads.wait():
                length = int.from_bytes(await reader.readexactly(4), "big")
                assert length <= 4 << 20
                for request in pb.ClientFrame.FromString(await reader.readexactly(length)).requests:
                    # A scripted node relays nothing.
                    if request.hello.relay_to:
                        return
                    if request.HasField("hello"):
                        self.writer = writer
                    self._handle(request)
        if self.hellos and self.writer is writer:
            self.is_connected = False

    def _handle(self, request: pb.Request) -> None:
        if request.HasField("hello") and self.refusals:
            self.refusals -= 1
            self.push(fatal=error(pb.TOKEN_EXPIRED))
        elif request.HasField("hello"):
            self.hellos.append(request.hello)
            self.is_connected = True
            routes = [pb.Route(shard=shard.id, term=1, leader=1) for shard in self.stage.cluster.shards]
            self.push(welcome=pb.Welcome(node=self.number, cluster=self.stage.cluster, routes=routes))
        elif not request.HasField("ping"):
            self.requests.put_nowait(request)
        elif self.answers_pings:
            self.push(pong=pb.Empty())


class Stage:
    def __init__(self) -> None:
        self.a, self.b, self.c = self.nodes = [Node(number, self) for number in (1, 2, 3)]
        self.cluster = Cluster(id=99, version=1, last_node=3)
        self.cluster.shards.extend(Shard(id=shard, nodes=[1, 2, 3]) for shard in (0, SHARD))
        self.tasks: list[asyncio.Task[Any]] = []
        self._clients: list[runnel.Client] = []

    def client(self, **settings: Any) -> runnel.Client:
        self._clients.append(runnel.Client(self.a.address, **{"timeout": PATIENCE, **settings}))
        return self._clients[-1]

    async def opened(self, **settings: Any) -> runnel.Client:
        """A client that has the shard open at node `a`, and is connected to all three."""
        client = self.client(**settings)
        done = client.resume("settle")
        await self.a.open()
        self.a.answer(await self.a.call("resume"))
        await done
        while not all(node.is_connected for node in self.nodes):
            await self.a.settle(client)
        return client

    async def holding(self, **settings: Any) -> tuple[runnel.Client, runnel.Hold]:
        client = await self.opened(**settings)
        attaching = client.attach("chat")
        self.a.grant(await self.a.call("attach"))
        return client, await attaching

    async def fail_over(self, session: int = 7, invites: bool = False) -> pb.Open:
        """Node `b` wins term 2, and node `a` says nothing."""
        self.b.push(route=pb.Route(shard=SHARD, term=2, leader=2))
        return await self.b.open(term=2, session=session, invites=invites)

    async def __aenter__(self) -> Stage:
        for node in self.nodes:
            await node.start()
            self.cluster.members.append(Member(id=node.number, address=node.address))
        return self

    async def __aexit__(self, *_: object) -> None:
        for client in self._clients:
            client.abort()
        # A connection that has been made but not yet served would be left open.
        for _turn in range(10):
            await asyncio.sleep(0)
        for node in self.nodes:
            node.server.close()
            node.reads.set()
        await asyncio.gather(*self.tasks)
