"""Answers a turn with an agent of the OpenAI Agents SDK. docs/build/turns-frameworks.md is the guide.

Each response of a model, result of a tool and verdict of a guardrail is a step of the turn. A later attempt
runs the agent from its beginning and is given those, so it gets to where the last one was without calling
anything. None of the SDK's own state is stored, so a waiting turn does not depend on its version
(journal 1940).
"""

from __future__ import annotations

import contextlib
from collections.abc import AsyncGenerator
from typing import Any

from agents import Agent, RunConfig, RunHooks, Runner, TResponseInputItem
from agents.run import DEFAULT_MAX_TURNS

from .._limits import Duration
from ..turns import Part, Postpone, Turn
from ..turns._attempt import DEFAULT_WAIT
from ._early_results import EarlyResults
from ._openai_answer import Answer
from ._openai_history import input_of
from ._openai_inner_runs import billing
from ._openai_steps import Steps
from ._rate_limits import postpone_if_limited
from ._runs import Run

__all__ = ["input_of", "run"]


async def run(
    agent: Agent[Any],
    turn: Turn,
    *,
    name: str,
    input: str | list[TResponseInputItem] | None = None,
    context: Any = None,
    show_results: bool = False,
    approval_timeout: Duration = DEFAULT_WAIT,
    run_config: RunConfig | None = None,
    max_turns: int | None = DEFAULT_MAX_TURNS,
    hooks: RunHooks[Any] | None = None,
) -> AsyncGenerator[str | Part, None]:
    """Yields the agent's answer. The turn waits for a person at each call of a tool that `needs_approval`.

    Args:
        name: Tells this run from the turn's others in every attempt, as a step's name does.
        input: By default `input_of(turn)`.
        context: What tools get as `ctx.context`. By default it is the turn.
        show_results: Lets every reader of the conversation see the tools' results.
        approval_timeout: A call that nobody has approved after so long is rejected.
        run_config: This, `max_turns` and `hooks` go to the SDK's `Runner`.
    """
    start: Any = input_of(turn) if input is None else input
    context = turn if context is None else context
    with Run(turn, "model", name) as own:
        steps = Steps(turn, own.prefix, context)
        hooks = None if hooks is None else steps.hook_calls.wrap(hooks)
        agent, config = steps.agent(agent), steps.config(run_config or RunConfig())
        answer, results = Answer(agent, config, steps, own.messages), EarlyResults(hooks)

        async def parts(start: Any, context: Any) -> AsyncGenerator[Part, None]:
            while True:
                with billing(turn):
                    result = Runner.run_streamed(agent, start, context, max_turns, results.hooks, config)
                results.stream = result
                try:
                    async for event in result.stream_events():
                        for part in answer.take(event):
                            yield part
                except Exception as error:
                    result.cancel()
                    # The SDK wraps what a tool raises.
                    cause = steps.ending or error
                    if isinstance(cause, Postpone):
                        raise cause from None
                    await postpone_if_limited(cause, turn)
                    for part in answer.fail():
                        yield part
                    if cause is error:
                        raise
                    raise cause from None
                except BaseException:
                    result.cancel()
                    raise
                for part in answer.pause() if result.interruptions else answer.finish(result.final_output):
                    yield part
                if not result.interruptions:
                    return
                # The state has the context.
                start, context = result.to_state(), None
                for asked in result.interruptions:
                    if await steps.is_approved(asked, approval_timeout):
                        start.approve(asked)
                    else:
                        start.reject(asked)

        async with contextlib.aclosing(parts(start, context)) as given:
            async for part in given:
                if part == {"type": "text", "text": part.get("text")}:
                    yield part["text"]
                else:
                    yield part if show_results else await own.conceal(part)
