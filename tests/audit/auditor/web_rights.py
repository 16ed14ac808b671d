"""Single cases of tokens on streams, for the end of the act `secured`. Each request goes to the next node."""

import itertools
import json

from .caller import Caller
from .cluster import CLIENTS
from .credentials import BAD_TOKENS, CANARY, token
from .web import PORT, TIMEOUT

ACTIONS = ("send", "consume", "admin")
BODY = b'"' + CANARY + b'"'


def grant(action, topic, channel):
    return token("tab", [{"action": action, "topic": topic, "channel": channel}])


class Requests:
    def __init__(self, cluster):
        self.hosts, self.expect = itertools.cycle(node.host for node in cluster.nodes), cluster.record.expect

    async def ask(self, method, target, bearer, in_query=False, body=b""):
        """The status and the whole answer."""
        host = next(self.hosts)
        if in_query and bearer:
            target += "&?"["?" not in target] + f"access_token={bearer}"
        lines = [f"{method} {target} HTTP/1.0", f"Host: {host}:{PORT}", f"Content-Length: {len(body)}"]
        lines += ["Content-Type: application/json"] + [f"Authorization: Bearer {bearer}"] * (bool(bearer) > in_query)
        async with Caller(CLIENTS) as caller:
            await caller.dial(f"{host}:{PORT}")
            caller.writer.write("\r\n".join([*lines, "", ""]).encode() + body)
            if answer := await caller.rest_of_bytes(TIMEOUT):
                return int(answer.split()[1]), answer.partition(b"\r\n\r\n")[2]
        return None, b""

    async def refuse(self, method, url, query, needed, topic):
        """Every bad token, and every grant that just misses, in a header and in the URL."""
        misses = [(action, topic, "tab/1") for action in ACTIONS if action not in (needed, "admin")]
        misses += [("admin", topic, "tab/"), ("admin", topic, "tab/11"), ("admin", "kept", "tab/1")]
        attempts = [(401, make()) for name, make in BAD_TOKENS.items() if name != "no grants"]
        body = BODY * (method in ("PUT", "POST") and "call" not in query)
        for (wanted, bearer), in_query in itertools.product(attempts + [(403, grant(*m)) for m in misses], (0, 1)):
            status, answer = await self.ask(method, url + query, bearer, in_query, body)
            got = (method, query, status, CANARY in answer)
            self.expect("access", "streams refuse a token that falls short", (method, query, wanted, False), got)

    async def allow(self, method, url, query, needed, topic):
        body = BODY * (method in ("PUT", "POST") and "call" not in query)
        status, answer = await self.ask(method, url + query, grant(needed, topic, "tab/1"), True, body)
        got = (method, query, status and status // 100)
        self.expect("access", "a token for one channel does what it grants", (method, query, 2), got)
        return answer

    async def both(self, *request):
        await self.refuse(*request)
        return await self.allow(*request)


async def run(cluster):
    requests = Requests(cluster)
    for url, topic in (("/v1/stream/tab/1", "streams"), ("/v1/topics/default/tab/1", "default")):
        await requests.refuse("GET", url, "", "consume", topic)
        for method, needed in (("PUT", "send"), ("POST", "send"), ("HEAD", "consume")):
            await requests.both(method, url, "", needed, topic)
        await requests.refuse("GET", url, "?offset=-1&live=sse", "consume", topic)
        await requests.both("GET", url, "?offset=-1&live=long-poll", "consume", topic)
        if topic == "default":
            offset = json.loads(await requests.both("POST", url, "?call=attach", "consume", topic))["offset"]
            await requests.refuse("GET", url, "?group=default", "consume", topic)
            await requests.both("GET", url, f"?group=default&offset={offset}", "consume", topic)
            await requests.both("GET", url, "?call=inspect", "consume", topic)
            for call in ("commit", "fail", "suspend&for=1000", "resume", "detach"):
                await requests.both("POST", url, f"?call={call}&offset={offset}", "consume", topic)
            for call in ("suspend&for=1000", "resume"):
                await requests.both("POST", url, f"?call={call}", "admin", topic)
        stored = (await requests.both("GET", url, "", "consume", topic)).count(CANARY)
        requests.expect("access", "a stream stores only what was granted", 2, stored)
        await requests.both("DELETE", url, "?force=true", "admin", topic)
