"""Keeps a hook of the OpenAI Agents SDK from changing the context twice.

Hooks run in every attempt. What one changes while a step runs beside it is among that step's stored changes
too. So a step names the hooks' calls that its changes include, and a replay of such a call leaves the step's
places as they are (journal 4961).
"""

from __future__ import annotations

import inspect
import types
from collections import Counter
from collections.abc import Awaitable, Callable, Generator
from typing import Any

from agents.lifecycle import AgentHooksBase, RunHooksBase

from ..turns import Turn
from ._changes import Changes, stored_results
from ._openai_history import Json
from ._records import digest

# Stands for the number of slices of a call that has ended. A slice lasts from one `await` to the next.
_ENDED = -1


class HookCalls:
    """Those of one run, whose steps' names have `prefix`."""

    def __init__(self, turn: Turn, prefix: str, changes: Changes) -> None:
        self._prefix, self._changes = prefix, changes
        self._stored = [it for it in stored_results(turn) if "hooks" in it]
        self._response, self._counts = 0, Counter[str]()
        # How many slices each call since the latest response has run.
        self._slices: dict[str, int] = {}

    def note_response(self) -> None:
        """No step runs from one response to the next."""
        self._response, self._counts, self._slices = self._response + 1, Counter(), {}

    def watch(self) -> Callable[[], Json]:
        """As `Changes.watch`, and adds for each call its slices, and whether it had ended before the step."""
        changes, earlier = self._changes.watch(), {name for name, it in self._slices.items() if it == _ENDED}

        def end() -> Json:
            changed, calls = changes(), {name: [it, name in earlier] for name, it in self._slices.items()}
            return changed | {"hooks": calls} if changed and calls else changed

        return end

    def wrap(self, hooks: Any) -> Any:
        """Takes an agent's hooks or a run's."""
        base = AgentHooksBase if isinstance(hooks, AgentHooksBase) else RunHooksBase
        wrapped = (_AgentHooks if base is AgentHooksBase else _RunHooks)(hooks)
        for name in (it for it in vars(base) if it.startswith("on_")):
            hook: Any = getattr(hooks, name, None)
            if getattr(hook, "__func__", hook) not in (None, vars(base)[name]):
                vars(wrapped)[name] = self._counted(f"{base.__name__}.{name}", hook)
        return wrapped

    def _counted(self, kind: str, hook: Callable[..., Any]) -> Callable[..., Awaitable[Any]]:
        async def call(context: Any, *arguments: Any, **options: Any) -> Any:
            async def run() -> Any:
                result = hook(context, *arguments, **options)
                return await result if inspect.isawaitable(result) else result

            self._counts[subject := f"{kind}/{getattr(context, 'tool_call_id', '')}"] += 1
            name = digest(f"{self._prefix}/{self._response}/{subject}/{self._counts[subject]}")[:16]
            return await self._in_slices(name, run())

        return call

    @types.coroutine
    def _in_slices(self, name: str, call: Any) -> Generator[Any, Any, Any]:
        """Nothing else runs in the event loop during a slice, so what changes then is the hook's doing."""
        slices, resume, given = self._slices, call.send, None
        slices[name] = 0
        including: list[tuple[Any, ...]] = [
            (it, *it["hooks"][name]) for it in self._stored if name in it["hooks"]
        ]
        while True:
            # A step that began after the call needs the call's changes, until it has been replayed.
            due = [
                (it, count)
                for it, count, is_later in including
                if not is_later or self._changes.has_applied(it)
            ]
            undo_all = self._changes.keep(it for it, count in due if count == _ENDED or count > slices[name])
            undo_last = self._changes.keep(it for it, count in due if count == _ENDED)
            try:
                awaited = resume(given)
            except BaseException as end:
                undo_last()
                slices[name] = _ENDED
                if isinstance(end, StopIteration):
                    return end.value
                raise
            undo_all()
            slices[name] += 1
            try:
                resume, given = call.send, (yield awaited)
            except BaseException as error:
                resume, given = call.throw, error


class _Delegate:
    def __init__(self, original: Any) -> None:
        vars(self)["_original"] = original

    def __getattr__(self, name: str) -> Any:
        return getattr(object.__getattribute__(self, "_original"), name)

    def __setattr__(self, name: str, value: Any) -> None:
        setattr(self._original, name, value)


class _AgentHooks(_Delegate, AgentHooksBase[Any, Any]):
    pass


class _RunHooks(_Delegate, RunHooksBase[Any, Any]):
    pass
