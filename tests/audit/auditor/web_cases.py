"""Single cases over HTTP, whose right answers are known beforehand. All but `rebirth` need a calm cluster."""

import asyncio

from .record import now
from .web import JSON, Stream, Web, name

TYPED = {"Content-Type": JSON}


class Unrecorded:
    def write(self, *_, **__):
        pass


def asker(load):
    web = Web(load.web.hosts, Unrecorded(), load.random)
    return lambda *request: web.ask("case", *request, patience=20)


def producer(epoch, seq):
    return TYPED | {"Producer-Id": "model", "Producer-Epoch": epoch, "Producer-Seq": seq}


async def rebirth(load, stream, offset):
    """After an expiry, amid faults."""
    ask = asker(load)

    async def expect(what, wanted, *request):
        entry = await load.insist(lambda: ask(*request))
        load.record.expect("streams", what, wanted, entry["status"])

    await expect("an offset of an expired life gets 404", 404, "GET", stream, {"offset": offset})
    await load.insist(lambda: ask("PUT", stream, {}, TYPED))
    await expect("an offset of an earlier life gets 410", 410, "GET", stream, {"offset": offset})
    await expect("a new life has forgotten its producers", 409, "POST", stream, {}, producer(0, 1), b"1")


async def run(load):
    ask = asker(load)
    plain, held = (Stream(f"{root}/{load.prefix}/case", JSON) for root in ("stream", "topics/web"))

    async def expect(what, status, code, *request):
        entry = await ask(*request)
        load.record.expect("calls", what, (status, code), (entry["status"], entry.get("code")))
        return entry

    await expect("a POST before the PUT", 404, "NO_SUCH_CHANNEL", "POST", plain, {}, TYPED, b"1")
    await expect("a PUT makes a stream", 201, None, "PUT", plain, {}, TYPED, b"1")
    await expect("the same PUT again", 200, None, "PUT", plain, {}, TYPED, b"2")
    await expect("a PUT with another expiry", 409, "OTHER_FORM", "PUT", plain, {}, TYPED | {"Stream-TTL": 9})
    await expect("a POST of another type", 409, "OTHER_FORM", "POST", plain, {}, {"Content-Type": "text/plain"}, b"3")
    await expect("a producer's gap", 409, "GAP", "POST", plain, {}, producer(0, 1), b"4")
    await expect("a producer's first append", 200, None, "POST", plain, {}, producer(0, 0), b"5")
    await expect("an epoch that begins late", 400, "EPOCH_BEGUN_LATE", "POST", plain, {}, producer(1, 1), b"6")
    elements = list(map(str, range(10_001)))
    large, ordered = f"[{','.join(elements)}]".encode(), TYPED | {"Stream-Seq": "a"}
    await expect("too many elements for one append", 413, "MESSAGE_TOO_LARGE", "POST", plain, {}, ordered, large)
    page = await ask("GET", plain)
    load.record.expect("calls", "only what was accepted is stored", 2, len(page.get("ids", ())))
    await expect("an ETag that matches", 304, None, "GET", plain, {}, {"If-None-Match": page.get("etag")})
    await expect("a large array without a condition", 204, None, "POST", plain, {}, TYPED, large)
    rest = await ask("GET", plain, {"offset": page["offset"]})
    load.record.expect("calls", "its parts are stored in order", True, rest.get("ids") == list(map(name, elements)))
    await expect("a DELETE", 204, None, "DELETE", plain)
    await rebirth(load, plain, page["offset"])

    await expect("the first POST makes a topic's channel", 204, None, "POST", held, {}, TYPED, b"1")
    await expect("a DELETE of what is unread", 409, "UNREAD", "DELETE", held)
    await expect("a group that the topic lacks", 404, "UNKNOWN_GROUP", "GET", held, {"group": "nobody"})
    page = await ask("GET", held, {"group": "default", "lease": 1000})
    position, hold, _ = page["offset"].split(".")
    unheld = {"group": "default", "offset": position}
    await expect("a group with a plain offset", 400, "BAD_REQUEST", "GET", held, unheld)
    beyond = {"call": "commit", "hold": hold, "position": position[:-1] + "9"}
    await expect("a commit beyond the end", 400, "BEYOND_END", "POST", held, beyond)
    start = now()
    waiting = asyncio.create_task(ask("GET", held, {"group": "default", "offset": page["offset"], "live": "long-poll"}))
    await asyncio.sleep(4)
    commit = {"call": "commit", "offset": page["offset"]}
    await expect("a read that waits keeps a lease", 204, None, "POST", held, commit)
    await ask("POST", held, {"call": "attach", "group": "default"})
    told = await waiting
    got = (told.get("code"), told["end"] - start < 12)
    load.record.expect("5", "an open read is told of a newer attach before its wait is over", ("DISPLACED", True), got)
