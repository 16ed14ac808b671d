"""Finds the runs of OpenAI agents that begin inside a turn's run.

One inside a tool or a guardrail gets steps of its own, so its calls keep their ids through a kill. Any other,
as in a hook or another thread, is only billed. Any code can begin such a run, so `AgentRunner` is wrapped. It
acts as before outside turns (journal 4641).
"""

from __future__ import annotations

import asyncio
import contextlib
import contextvars
import copy
import functools
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

from agents import Agent, RunConfig, RunState
from agents.run import AgentRunner

from ..turns import Turn
from ._openai_history import Json
from ._openai_responses import bill

if TYPE_CHECKING:
    from ._openai_steps import Steps


@dataclass
class Caller:
    """A step that is running the application's code."""

    steps: Steps
    name: str
    # An agent that is a tool does nothing but run, so its run needs no telling apart from others.
    is_agent: bool
    loop: asyncio.AbstractEventLoop
    is_running: bool = True
    runs: list[Steps] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)


current_caller: contextvars.ContextVar[Caller | None] = contextvars.ContextVar("caller", default=None)
_bill: contextvars.ContextVar[Callable[[Any], object] | None] = contextvars.ContextVar("bill", default=None)


@contextlib.contextmanager
def billing(turn: Turn) -> Iterator[None]:
    """The tasks that begin in the block, and their threads, bill their runs to the turn."""
    loop = asyncio.get_running_loop()
    outside = _bill.set(lambda usage: loop.call_soon_threadsafe(bill, turn, usage))
    try:
        yield
    finally:
        _bill.reset(outside)


def stand_in(original: Any, **attributes: object) -> Any:
    """A copy of the same class, which the SDK looks at. All turns share the original."""
    changed = copy.copy(original)
    vars(changed).update(attributes, _unstepped=original)
    return changed


def unstepped(value: Any) -> Any:
    """An inner run inherits the outer one's configuration."""
    return getattr(value, "_unstepped", value)


def _with_steps(agent: Agent[Any], input: Any, options: Json) -> tuple[Agent[Any], Json]:
    """The arguments of a run, with stand-ins if a step of a turn has begun it."""
    caller, config = current_caller.get(), options.get("run_config")
    # A tool may call the adapter's `run` itself.
    if caller is None or (getattr(agent, "_is_outermost", False) and not caller.steps.owns(agent)):
        return agent, options
    config = RunConfig(**config) if isinstance(config, dict) else config or RunConfig()
    steps = None
    if caller.is_running and asyncio._get_running_loop() is caller.loop:
        if isinstance(input, RunState):
            steps = next((it for it in caller.runs if it.owns(input._current_agent)), None)
        else:
            steps = caller.steps.inner(caller, agent, input, options.get("context"))
    if steps:
        return steps.agent(agent), options | {"run_config": steps.config(config)}
    # It runs in another thread, or has been left running, and must not use the outer run's steps.
    plain = {it: unstepped(getattr(config, it)) for it in ("model", "model_provider")}
    for name in ("input_guardrails", "output_guardrails"):
        plain[name] = [*map(unstepped, getattr(config, name) or [])]
    return agent, options | {"run_config": stand_in(config, **plain) if options.get("run_config") else None}


def _wrap_runner() -> None:
    run, run_streamed = AgentRunner.run, AgentRunner.run_streamed

    @functools.wraps(run)
    async def stepped_run(self: AgentRunner, starting_agent: Any, input: Any, **options: Any) -> Any:
        agent, options = _with_steps(starting_agent, input, options)
        result = await run(self, agent, input, **options)
        if agent is starting_agent and (add_usage := _bill.get()):
            for response in result.raw_responses:
                add_usage(response.usage)
        return result

    @functools.wraps(run_streamed)
    def stepped_run_streamed(self: AgentRunner, starting_agent: Any, input: Any, **options: Any) -> Any:
        agent, options = _with_steps(starting_agent, input, options)
        return run_streamed(self, agent, input, **options)

    AgentRunner.run = stepped_run  # type: ignore[method-assign]
    AgentRunner.run_streamed = stepped_run_streamed  # type: ignore[method-assign]


_wrap_runner()
