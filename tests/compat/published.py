"""PyPI's client, for published.test.js. Takes a stream's URL at its leader, and at another node."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

import httpx
from durable_streams import DurableStream, SeqConflictError, StreamNotFoundError, stream

WORDS = [f"word-{at} " for at in range(300)]
KILL_AT = 100
at_leader, elsewhere = sys.argv[1:]


def write() -> None:
    with DurableStream.connect(elsewhere) as handle:
        for at, word in enumerate(WORDS):
            if word == WORDS[-1]:
                assert sys.stdin.readline() == "killed\n"
            handle.append(word, seq=f"{at:03}")
            time.sleep(0.005)


def read(urls: list[str], live: str) -> list[str]:
    """Goes on at the next URL when a connection breaks, and must need them all."""
    words: list[str] = []
    offset = "-1"
    for url in urls:
        try:
            with stream(url, offset=offset, live=live) as response:
                for event in response.iter_events(mode="json_batches"):
                    if len(urls) > 1 and len(words) < KILL_AT <= len(words) + len(event.data):
                        print("kill", flush=True)
                    words += event.data
                    offset = event.next_offset
                    if len(words) >= len(WORDS):
                        assert url == urls[-1]
                        return words
        except httpx.TransportError:
            pass
    return words


with ThreadPoolExecutor() as threads:
    writer = threads.submit(write)
    polling = threads.submit(read, [elsewhere], "long-poll")
    assert read([at_leader, elsewhere], "sse") == WORDS
    assert polling.result() == WORDS
    writer.result()

with DurableStream.create(f"{elsewhere}-long", content_type="application/json") as handle:
    httpx.post(f"{elsewhere}-long", json=list(range(25_000))).raise_for_status()
    with handle.stream(live=False) as response:
        assert response.read_json() == list(range(25_000))

with DurableStream.create(f"{elsewhere}-bytes", content_type="application/octet-stream") as handle:
    handle.append(bytes(range(256)), seq="b")
    try:
        handle.append(b"late", seq="a")
        raise AssertionError("an append was taken out of order")
    except SeqConflictError:
        pass
    with handle.stream(live=False) as response:
        assert response.read_bytes() == bytes(range(256))
        assert response.offset == handle.head().offset
    handle.delete()
    try:
        handle.head()
        raise AssertionError("a deleted stream is still there")
    except StreamNotFoundError:
        print("whole")
