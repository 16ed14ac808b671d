"""An HTTP client written from docs/build/http.md. Each request goes to a node drawn at random, and is recorded.

A read, and each event of an SSE response, is recorded as a page: the offset that it went on from, its messages' digests
and the offset that it gave. An event's `start` is that of its request.
"""

import asyncio
import base64
import collections
import contextlib
import json
import socket
from urllib.parse import urlencode

from .record import digest, now

PORT = 7480
JSON, TEXT, BYTES = "application/json", "text/plain", "application/octet-stream"
# The 10 s for which a node carries a request, and a margin.
TIMEOUT = 13
TROUBLE = (OSError, EOFError, TimeoutError)

Stream = collections.namedtuple("Stream", "path type")


def parts(offset):
    """An offset's position, hold and round."""
    if offset in (None, "-1", "now"):
        return None, None, None
    position, *rest = offset.split(";")[0].split(".")
    return (tuple(map(int, position.split("_")[0].split("-"))), *(map(int, rest) if rest else (None, None)))


def name(message):
    return digest({"body": message.encode()})


def names(stream, query, body):
    """The digests of a page's messages. Outside JSON the load ends each message with a semicolon."""
    if not body:
        return []
    if query.get("format"):
        return [name(message["body"]) for message in json.loads(body)]
    if stream.type == JSON:
        return [name(json.dumps(message)) for message in json.loads(body)]
    *whole, torn = body.decode(errors="replace").split(";")
    return [name(message + ";") for message in whole] + [name(torn)] * bool(torn)


def outcome(status):
    if 200 <= status < 300 or status == 304:
        return "ok"
    return "refused" if 400 <= status < 500 or status in (501, 503) else "unknown"


async def chunks(reader):
    while True:
        size = int(await reader.readuntil(b"\r\n"), 16)
        chunk = (await reader.readexactly(size + 2))[:-2]
        if not size:
            return
        yield chunk


async def whole_body(reader, headers):
    if "transfer-encoding" in headers:
        return b"".join([chunk async for chunk in chunks(reader)])
    return await reader.readexactly(int(headers.get("content-length", 0)))


async def server_events(reader):
    rest = b""
    async for chunk in chunks(reader):
        *blocks, rest = (rest + chunk).split(b"\n\n")
        for block in blocks:
            fields = collections.defaultdict(list)
            for line in block.decode().split("\n"):
                key, _, value = line.partition(":")
                fields[key].append(value.removeprefix(" "))
            yield {key: "\n".join(values) for key, values in fields.items()}


class Web:
    def __init__(self, hosts, record, random):
        self.hosts, self.record, self.random = hosts, record, random
        self.idle = collections.defaultdict(list)

    async def connect(self, narrow=False):
        """A connection to some node. A failure to dial is no request."""
        while True:
            host = self.random.choice(self.hosts)
            while self.idle[host] and not narrow:
                reader, writer, since = self.idle[host].pop()
                if now() - since < 1 and not reader.at_eof() and not writer.is_closing():
                    return host, reader, writer
                writer.transport.abort()
            line = socket.socket()
            line.setblocking(False)
            if narrow:
                line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            try:
                async with asyncio.timeout(0.5):
                    await asyncio.get_running_loop().sock_connect(line, (host, PORT))
                return host, *await asyncio.open_connection(sock=line)
            except TROUBLE:
                line.close()
                await asyncio.sleep(0.02)

    async def exchange(self, host, reader, writer, method, stream, query, headers, body=b""):
        lines = [f"{method} /v1/{stream.path}{'?' * bool(query)}{urlencode(query)} HTTP/1.1", f"Host: {host}:{PORT}"]
        lines += [f"{key}: {value}" for key, value in {"Content-Length": len(body), **headers}.items()]
        writer.write("\r\n".join([*lines, "", ""]).encode() + body)
        first, *rest = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
        return int(first.split()[1]), {k.lower(): v.strip() for k, _, v in (line.partition(":") for line in rest)}

    def begin(self, operation, stream, host, offset, notes):
        after, hold, round = parts(offset)
        entry = {"op": operation, "stream": stream.path, "node": host, "after": after, "hold": hold}
        return entry | {"asked_round": round, "start": now(), "status": None, "outcome": "unknown", **notes}

    def finish(self, entry, offset=None):
        if offset:
            entry["offset"] = offset
            entry["next"], entry["given"], entry["round"] = parts(offset)
        entry["end"] = now()
        self.record.write("http", **entry)
        return entry

    async def ask(self, operation, method, stream, query={}, headers={}, body=b"", patience=TIMEOUT, **notes):
        """Returns the request's entry in the record, and never raises."""
        host, reader, writer = await self.connect()
        entry = self.begin(operation, stream, host, query.get("offset"), notes)
        try:
            async with asyncio.timeout(patience):
                status, heard = await self.exchange(host, reader, writer, method, stream, query, headers, body)
                answer = b"" if method == "HEAD" else await whole_body(reader, heard)
        except TROUBLE:
            writer.transport.abort()
            return self.finish(entry)
        if heard.get("connection") == "close" or status >= 400:
            writer.transport.abort()
        else:
            self.idle[host].append((reader, writer, now()))
        entry.update(status=status, outcome=outcome(status), closed="stream-closed" in heard)
        if status >= 400:
            entry["code"] = json.loads(answer)["code"] if answer.startswith(b"{") else None
            return self.finish(entry)
        if "call" in query:
            entry["answer"] = json.loads(answer or "{}")
            return self.finish(entry, entry["answer"].get("offset"))
        if method == "GET":
            entry.update(ids=names(stream, query, answer), fresh="stream-up-to-date" in heard, etag=heard.get("etag"))
        return self.finish(entry, heard.get("stream-next-offset"))

    async def listen(self, stream, query, offset, span, stall=0, **notes):
        """The pages of one SSE response, for at most `span`. It names its offset in either of the two ways."""
        host, reader, writer = await self.connect(narrow=bool(stall))
        by_header = offset not in (None, "-1", "now") and self.random.random() < 0.5
        headers = {"Last-Event-ID": offset} if by_header else {}
        query = query | {"live": "sse"} | ({"offset": offset} if offset and not by_header else {})
        entry, deadline, pages = self.begin("read", stream, host, offset, notes | {"mode": "sse"}), now() + span, 0
        try:
            async with asyncio.timeout(span):
                status, heard = await self.exchange(host, reader, writer, "GET", stream, query, headers)
                answer = b"" if status == 200 else await whole_body(reader, heard)
            entry.update(status=status, outcome=outcome(status))
            if status != 200:
                entry |= {"code": json.loads(answer)["code"]} if answer else {"ids": [], "closed": True}
                yield self.finish(entry, offset if status == 204 else None)
                return
            await asyncio.sleep(stall)
            events = server_events(reader)
            while True:
                async with asyncio.timeout(deadline - now()):
                    event = await anext(events)
                if event.get("event") == "problem":
                    pages += 1
                    yield self.finish(entry | {"outcome": "refused", "code": json.loads(event["data"])["code"]})
                    return
                if event.get("event") == "data":
                    encoded = heard.get("stream-sse-data-encoding") == "base64"
                    data = base64.b64decode(event["data"]) if encoded else event["data"].encode()
                    page, offset = {"ids": names(stream, query, data)}, event["id"]
                elif event.get("event") == "control":
                    control = json.loads(event["data"])
                    page = {"ids": [], "fresh": bool(control.get("upToDate")), "closed": "streamClosed" in control}
                    offset = control["streamNextOffset"]
                else:
                    continue
                pages += 1
                page = self.finish(entry | page, offset.removesuffix(";closed"))
                entry.update(after=page["next"], hold=page["given"], asked_round=page["round"])
                entry.update(attaches=False, from_now=False)
                yield page
        except (*TROUBLE, StopAsyncIteration):
            if not pages:
                yield self.finish(entry | {"outcome": "unknown"})
        finally:
            writer.transport.abort()

    async def pages(self, stream, query, offset, mode, **notes):
        """The pages of one request in any of the three modes."""
        if mode == "sse":
            span = self.random.uniform(0.5, 6)
            async with contextlib.aclosing(self.listen(stream, query, offset, span, **notes)) as pages:
                async for page in pages:
                    yield page
            return
        query = query | ({"offset": offset} if offset else {}) | ({"live": mode} if mode == "long-poll" else {})
        yield await self.ask("read", "GET", stream, query, patience=self.random.uniform(1, 6), mode=mode, **notes)
