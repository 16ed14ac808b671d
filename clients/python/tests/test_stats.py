"""The client's counters, against scripted nodes."""

from __future__ import annotations

from cluster import until
from stage import Stage, at, error

from runnel import Code, Stats


async def test_the_counters_tell_calls_that_wait_in_the_client_from_those_in_flight(stage: Stage) -> None:
    client = await stage.opened()
    send, follow = client.send("chat", "a"), client.follow("chat", wait=30)
    assert client.stats() == Stats(reconnects=0, retries=0, queued_calls=1, calls_in_flight=0)
    first, followed = await stage.a.call("send"), await stage.a.call("follow")
    assert client.stats() == Stats(reconnects=0, retries=0, queued_calls=0, calls_in_flight=1)
    follow.cancel()
    stage.a.answer(followed, refused=error(Code.NO_SUCH_CHANNEL))

    stage.a.answer(first, refused=error(Code.OVERLOADED))
    await stage.a.call("send")
    assert client.stats() == Stats(reconnects=0, retries=1, queued_calls=0, calls_in_flight=1)

    await stage.fail_over()
    stage.b.answer(await stage.b.call("send"), sent=at(1))
    await send
    assert client.stats() == Stats(reconnects=0, retries=2, queued_calls=0, calls_in_flight=0)

    stage.a.writer.close()
    await until(lambda: client.stats().reconnects == 1)
