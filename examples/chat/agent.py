"""An agent server. It keeps nothing of its own: a conversation is its channel, and any server can resume it.

Whatever goes wrong, it closes the browser's connection. The browser connects again, to any server, and
that one takes over as if this one had been killed.
"""

import asyncio
import contextlib
import json
import sys

import model
from aiohttp import WSMsgType, web
from transcript import Event, Transcript, Turn

import runnel

TOPIC = "chat"
# The browser gives up on a server that is silent for four of these.
HEARTBEAT_SECONDS = 0.5
# The code with which a WebSocket is closed when the conversation has gone to another.
DISPLACED = 4000


class Conversation:
    def __init__(self, name: str, client: runnel.Client, hold: runnel.Hold, browser: web.WebSocketResponse):
        self.name, self.client, self.hold, self.browser = name, client, hold, browser
        self.transcript = Transcript()
        self.to_answer: asyncio.Queue[Turn] = asyncio.Queue()

    async def follow(self, shown: runnel.Position) -> None:
        """Shows the browser all that it has not seen, from the channel and from nowhere else."""
        await self.write(kind="takeover")
        async for message in self.client.replay(self.hold.channel, topic=TOPIC):
            if message.position > self.hold.committed:
                break
            await self.show(message, shown)

        async for message in self.hold:
            event = await self.show(message, shown)
            if event is None or self.transcript.token != self.hold.token:
                continue
            # From our takeover on, no other server can add to an answer, so we know where each one stands.
            unanswered = self.transcript.unanswered()
            if event["kind"] == "takeover":
                for turn in unanswered:
                    self.to_answer.put_nowait(turn)
            elif event["kind"] == "question":
                self.to_answer.put_nowait(unanswered[-1])
            # A channel with an unanswered question stays unread, and so is never reclaimed.
            if not unanswered:
                await self.hold.commit(message)

    async def show(self, message: runnel.Message, shown: runnel.Position) -> Event | None:
        event: Event = json.loads(message.body)
        if not self.transcript.add(event):
            return None
        if message.position > shown:
            await self.browser.send_json({**event, "position": str(message.position)})
        return event

    async def answer(self) -> None:
        while True:
            turn = await self.to_answer.get()
            async for word in model.stream(turn.number, turn.question, list(turn.words)):
                await self.write(kind="word", id=turn.id, text=word)
            await self.write(kind="end", id=turn.id)

    async def listen(self) -> None:
        async for frame in self.browser:
            if frame.type == WSMsgType.TEXT:
                question = frame.json()
                await self.write(kind="question", id=str(question["id"]), text=str(question["text"]))

    async def beat(self) -> None:
        while True:
            await self.browser.send_json({"kind": "heartbeat", "agent": self.name})
            await asyncio.sleep(HEARTBEAT_SECONDS)

    async def write(self, **event: str) -> None:
        body = json.dumps({**event, "agent": self.name, "token": self.hold.token})
        await self.client.send(self.hold.channel, body, topic=TOPIC)

    async def run(self, shown: runnel.Position) -> None:
        """Until any of its parts ends."""
        parts = [self.follow(shown), self.answer(), self.listen(), self.beat()]
        tasks = [asyncio.create_task(part) for part in parts]
        try:
            await next(asyncio.as_completed(tasks))
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)


async def application(name: str) -> web.Application:
    client = runnel.Client(name=name)

    async def converse(request: web.Request) -> web.WebSocketResponse:
        browser = web.WebSocketResponse()
        await browser.prepare(request)
        # The browser speaks first, so a server that wakes to abandoned connections attaches nothing.
        hello = await browser.receive()
        if hello.type != WSMsgType.TEXT:
            return browser
        with contextlib.suppress(ConnectionError):
            try:
                async with client.attach(hello.json()["conversation"], topic=TOPIC) as hold:
                    shown = runnel.Position.parse(hello.json()["shown"])
                    await Conversation(name, client, hold, browser).run(shown)
            except runnel.Error as error:
                print(f"{name}: {error}", file=sys.stderr)
                await browser.close(code=DISPLACED if error.code == runnel.Code.DISPLACED else 1011)
        return browser

    app = web.Application()
    app.router.add_get("/conversation", converse)
    return app


if __name__ == "__main__":
    web.run_app(application(sys.argv[1]), host="127.0.0.1", port=int(sys.argv[2]), print=None)
