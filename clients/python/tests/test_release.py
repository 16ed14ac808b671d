"""A client tells a shard when it may drop the outcomes of a burst of calls."""

from __future__ import annotations

from stage import Stage


async def test_the_outcomes_of_a_burst_are_released_once_when_its_last_call_is_answered(stage: Stage) -> None:
    client, _hold = await stage.holding()
    burst = [client.resume("chat") for _ in range(9)]
    for call in [await stage.a.call("resume") for _ in burst]:
        stage.a.answer(call)
    for done in burst:
        await done
    release = await stage.a.call("release")
    assert release.awaited == 0
    stage.a.answer(release)

    for _ in range(2):
        done = client.resume("chat")
        stage.a.answer(await stage.a.call("resume"))
        await done
