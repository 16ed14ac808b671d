"""Answers a turn with a LangGraph graph. docs/build/turns-langgraph.md is the guide.

Each turn has checkpoints of its own. It begins with the state of the turn's branch (`_langgraph_memory`). Its
checkpoints are the turn's steps (`_langgraph_saver`), from which a later attempt goes on (journal 4240).
"""

from __future__ import annotations

import asyncio
import contextlib
from collections import Counter
from collections.abc import AsyncGenerator, Mapping
from typing import Any, TypeVar

from langchain_core.language_models import BaseChatModel
from langchain_core.runnables import RunnableConfig
from langchain_core.runnables.config import merge_configs
from langgraph.channels import LastValue
from langgraph.graph.state import CompiledStateGraph
from langgraph.pregel._checkpoint import empty_checkpoint
from langgraph.types import Command, StateSnapshot

from .._limits import Duration, seconds
from ..turns import Part, Postpone, Turn
from ..turns._attempt import DEFAULT_WAIT, Restart, log
from . import _content, _parts
from ._json import as_json
from ._langgraph_answer import PUBLIC, Answer
from ._langgraph_edits import EditingCodec
from ._langgraph_memory import ASKING, Memory, start_of
from ._langgraph_questions import Reply
from ._langgraph_saver import FIRST_CHECKPOINT, Saver, has_memory
from ._langgraph_siblings import SIBLINGS, Siblings
from ._langgraph_threads import MESSAGES, Thread
from ._langgraph_values import copy_of
from ._rate_limits import postpone_if_limited
from ._runs import Run
from ._step_log import StepLog

__all__ = ["public", "run"]

Graph = CompiledStateGraph[Any, Any, Any, Any]
Model = TypeVar("Model", bound=BaseChatModel)


def public(model: Model) -> Model:
    """Gives a copy of the model whose tokens stream to readers. No other model's do."""
    if not isinstance(model, BaseChatModel):
        raise TypeError(f"public takes a chat model, before any bind_tools, not a {type(model).__name__}")
    # Unlike a config's tags, a model's own are not inherited by other calls.
    return model.model_copy(update={"tags": [*(model.tags or ()), PUBLIC]})


async def run(
    graph: Graph,
    turn: Turn,
    *,
    name: str = "graph",
    input: Mapping[str, Any] | None = None,
    context: Any = None,
    config: RunnableConfig | None = None,
    show_results: bool = False,
    approval_timeout: Duration = DEFAULT_WAIT,
    sibling_timeout: Duration = 300,
) -> AsyncGenerator[str | Part, None]:
    """Yields the graph's answer. The turn waits for a person at each `interrupt`.

    Args:
        graph: Its state has `messages`, with a reducer. Its own checkpointer is not used.
        name: Tells this graph's steps and state from those of the conversation's other graphs.
        input: Further keys of the graph's input, whose `messages` is the turn's message.
        context: This and `config` go to the graph. Nodes find the turn in `config["configurable"]["turn"]`.
        show_results: Lets every reader of the conversation see the tools' results.
        approval_timeout: An `interrupt` that has had no reply after so long returns None.
        sibling_timeout: The nodes beside a failed one get so long to end, and are then cancelled.
    """
    _check(graph, config or {})
    siblings = Siblings(turn, seconds(sibling_timeout))
    with Run(turn, "checkpoint", name) as own:
        # The turn keeps the state that it begins with, since the earlier turns may be trimmed while it waits.
        beginning = StepLog(turn, lambda number: f"state-{own.prefix}{number}")
        if stored := beginning.texts():
            memory = Memory.of(turn, name)
            memory.begin_with(stored[0])
        elif own.step_name(1) in turn.steps:
            memory = Memory.of(turn, name)
        elif not (memory := await Memory.find(turn, name)).has_only_messages:
            await beginning.append(memory.beginning())
        for step in beginning.steps:
            yield {"type": _parts.GRAPH_STATE, "name": name, "result_step": step}
        graph_run = _GraphRun(graph, turn, name, own, memory, config, context, siblings)
        parts = graph_run.answer.parts
        task = asyncio.create_task(graph_run.finish(input or {}, approval_timeout))
        task.add_done_callback(lambda _: parts.put_nowait(None))
        try:
            while (part := await parts.get()) is not None:
                if part["type"] == "text" and len(part) == 2:
                    yield part["text"]
                else:
                    is_shown = show_results and part["type"] == "tool_result"
                    yield part if is_shown else await own.conceal(part)
                parts.task_done()
            state = task.result()
        finally:
            task.cancel()
            await asyncio.gather(task, return_exceptions=True)
        for changes in graph_run.memory.changes_to(state, turn.id):
            yield await own.conceal({"type": _parts.GRAPH_STATE, "name": name, "result": changes})


def _check(graph: Graph, config: RunnableConfig) -> None:
    if not isinstance(graph, CompiledStateGraph):
        raise TypeError(f"run takes a compiled StateGraph, not a {type(graph).__name__}")
    if isinstance(graph.channels.get(MESSAGES), LastValue | None):
        raise TypeError("the graph's state needs the key 'messages' with a reducer, as MessagesState has")
    if given := {"thread_id", "checkpoint_id", "checkpoint_ns"} & config.get("configurable", {}).keys():
        raise ValueError(f"the conversation's branch decides the graph's state, so leave {min(given)} out")


class _GraphRun:
    def __init__(
        self,
        graph: Graph,
        turn: Turn,
        name: str,
        own: Run,
        memory: Memory,
        config: RunnableConfig | None,
        context: Any,
        siblings: Siblings,
    ) -> None:
        self._turn, self._own, self._context, self._siblings = turn, own, context, siblings
        # The graph's changes to the messages before its answer, as the answer's parts have them.
        self._name, self._start = name, start_of([])
        self._refusal_step = f"refused-{own.prefix}input"
        self.memory = memory.without_earlier_media() if self._refusal_step in turn.steps else memory
        self._codec = EditingCodec(self.memory.messages)
        self.answer = Answer(graph, turn, own.messages, {it.id for it in memory.messages[""]})
        # These steps say that an attempt has shown what the graph's end, or a hook's error, has taken back.
        self._end_step, self._rejection_step = (f"{it}-{own.prefix}answer" for it in ("ended", "rejected"))
        self.answer.awaits_end = self._end_step in turn.steps
        # Nodes name what they keep in a store by this, so it is the conversation's.
        topic = turn._attempt._link._settings["topic"] if turn._attempt else ""
        thread = f"{topic}/{turn.conversation}"
        self._saver = Saver(thread, StepLog(turn, own.step_name), self._codec, self.answer, siblings.counts)
        self._graph: Graph = graph.copy({"checkpointer": self._saver})
        place: Any = {"configurable": {"thread_id": thread, "turn": turn}}
        self._place, self._thread = place, Thread(self._graph, place)
        hooks: Any = {"callbacks": [self.answer, siblings], "configurable": {SIBLINGS: siblings}}
        self._config = merge_configs(config, place, hooks)

    async def finish(self, input: Mapping[str, Any], timeout: Duration) -> dict[str, dict[str, Any]]:
        """Runs the graph to its end, and gives its state and its subgraphs' by their namespaces."""
        await self._begin()
        if self._rejection_step in self._turn.steps:
            # An attempt that fails without having yielded keeps the last one's answer.
            self.answer.parts.put_nowait({"type": "text", "text": ""})
        self._saver.after_step = self._keep_start
        if not self._saver.replay():
            await self._advance({MESSAGES: [copy_of(self.memory.messages[""][-1])], **input})
        else:
            await self._keep_start((state := await self._state()).values)
            if not state.interrupts:
                self._siblings.counts.go_on()
                await self._advance(None)
        replies: dict[str, Reply] = {}
        tries: Counter[str] = Counter()
        while interrupts := (state := await self._state()).interrupts:
            asked = dict.fromkeys(
                it.id for it in interrupts if it.id not in replies or replies[it.id].is_refused
            )
            if not asked:
                raise RuntimeError("the graph has not taken the replies to its interrupts")
            self.answer.show_question()
            # A wait ends the attempt, and readers must have the answer so far by then.
            await self.answer.parts.join()
            for id in asked:
                tries[id] += 1
                name = f"interrupt-{self._own.prefix}{id}" + (f"-{tries[id]}" if tries[id] > 1 else "")
                question = self._saver.questions[id]
                await self._turn.step(ASKING + name, lambda: None)
                reply = await self._turn.wait(name, as_json(question), timeout=timeout)
                replies[id] = Reply(question, _resume_value(question, reply))
                if reply is not None:
                    # After the timeout, there is nobody to ask again.
                    replies[id].allow_refusal(id)
            # A graph may still show an interrupt that its subgraph has passed. LangGraph would give that
            # reply to the subgraph's next question.
            due = {id: replies[id] for id in asked.keys() - self._saver.passed_interrupts}
            await self._advance(Command(resume=due) if due else None)
        if state.next:
            raise RuntimeError(f"the graph has a breakpoint at {state.next[0]!r}; call interrupt() instead")
        if not self.answer.settle(state.values.get(MESSAGES, [])):
            await self._restart(self._end_step)
        return {"": state.values} | await self._subgraphs()

    async def _begin(self) -> None:
        memory, first = self.memory, {**empty_checkpoint(), "id": FIRST_CHECKPOINT}
        for namespace in memory.values.keys() | memory.messages.keys():
            values = {key: self._codec.decode(it) for key, it in memory.values.get(namespace, {}).items()}
            if namespace in memory.messages:
                values[MESSAGES] = memory.messages[namespace][: None if namespace else -1]
            await self._thread.put(namespace, first, values)

    async def _keep_start(self, values: dict[str, Any]) -> None:
        """A turn that does not finish must not give the next one what a guardrail has taken out."""
        if not isinstance(messages := values.get(MESSAGES), list):
            # A checkpoint has no value for a channel of deltas.
            messages = (await self._state()).values.get(MESSAGES, [])
        changes = self.memory.changes_to_start(messages, self._turn.id)
        if changes is not None and (start := start_of(changes)) != self._start:
            self._start = start
            for piece in start:
                self.answer.parts.put_nowait(
                    {"type": _parts.GRAPH_STATE, "name": self._name, "result": piece}
                )

    async def _state(self) -> StateSnapshot:
        return await self._graph.aget_state(self._place)

    async def _advance(self, input: Any) -> None:
        # The mode makes models stream. `Answer` hears their tokens, and knows which are public.
        events: Any = self._graph.astream(
            input,
            self._config,
            context=self._context,
            stream_mode="messages",
            subgraphs=True,
            durability="sync",
        )
        try:
            async with contextlib.aclosing(events):
                async for _ in events:
                    pass
        except Exception as error:
            # A new attempt repeats the node. After any other error, that may have had its effect.
            if error in self.answer.model_errors and not self._siblings.has_given_up:
                await postpone_if_limited(error, self._turn)
                await self._restart_if_refused(error)
            if self.answer.has_shown_unjudged and not isinstance(error, Postpone):
                await self._restart(self._rejection_step)
            raise
        self.answer.end_streams()
        if not self.answer.is_right:
            raise Restart

    async def _restart(self, reason: str) -> None:
        """Takes the answer back, once for each reason. The next attempt finds that among its steps."""
        if reason not in self._turn.steps:
            await self._turn.step(reason, lambda: True)
            raise Restart
        self.answer.catch_up()

    async def _restart_if_refused(self, error: Exception) -> None:
        """Goes on without the earlier turns' images, or they would fail every turn."""
        is_refusal = isinstance(error, ValueError) or _content.is_refusal(error)
        if is_refusal and self.memory.without_earlier_media() != self.memory:
            log.warning("a model has refused its input, and is asked again without earlier images: %s", error)
            await self._turn.step(self._refusal_step, lambda: True)
            raise Restart from error

    async def _subgraphs(self) -> dict[str, dict[str, Any]]:
        """The state of those with a memory. Any other has its task's id in its namespace."""
        known = self._saver.checkpoints
        ran = [it for it, ids in known.items() if has_memory(it) and set(ids) - {FIRST_CHECKPOINT}]
        return {it: (await self._thread.memory(it, next(reversed(known[it]))))[1] for it in ran}


def _resume_value(question: Any, reply: Any) -> Any:
    """LangChain's `HumanInTheLoopMiddleware` wants a decision for each call, but a page may send a bool."""
    match question, reply:
        case _, {"decisions": _}:
            return reply
        case {"action_requests": list(calls), "review_configs": _}, _:
            return {"decisions": [{"type": "approve" if _parts.approves(reply) else "reject"} for _ in calls]}
        case {"type": "tool_approval"}, _ if not (isinstance(reply, dict) and "type" in reply):
            return {"type": "approve" if _parts.approves(reply) else "reject"}
    return reply
