"""What the client does when a batch of its core's events is lost."""

from __future__ import annotations

import pytest
from stage import Stage, failure

from runnel import Code, HoldLost, Refused, Unknown


async def test_a_client_that_has_lost_events_closes_and_leaves_nobody_waiting(
    stage: Stage, monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    def run_out(*_: object) -> None:
        raise MemoryError

    client, hold = await stage.holding()
    send = client.send("chat", "a")
    await stage.a.call("send")
    monkeypatch.setattr("runnel._engine.Engine.on_message", run_out)
    stage.a.deliver(1)
    assert await failure(send) == (Unknown, Code.CLOSED)
    assert await failure(hold.next()) == (HoldLost, Code.CLOSED)
    assert await failure(client.send("chat", "b")) == (Refused, Code.CLOSED)
    assert "MemoryError" in caplog.text
    await client.close()


async def test_a_writer_whose_core_has_failed_does_not_know_what_is_stored(
    stage: Stage, monkeypatch: pytest.MonkeyPatch
) -> None:
    client, hold = await stage.holding()
    writer = client.writer("chat")
    await writer.write("a")
    await stage.a.call("send")
    monkeypatch.setattr("runnel._engine.Engine.on_message", None)
    stage.a.deliver(1)
    assert await failure(hold.next()) == (HoldLost, Code.CLOSED)
    assert await failure(writer.flush()) == (Unknown, Code.CLOSED)
    assert await failure(writer.write("b")) == (Unknown, Code.CLOSED)
