"""Gives a turn what LangGraph's AG-UI adapter leaves out of its events, whatever is wrapped around that.

- AG-UI's `state` has only the keys of the graph's output schema, as JSON, and it goes back in through the
  input schema and the reducers. So each thread begins with copies of the last answer's checkpoints.
- A node that was interrupted runs again from its beginning, and says everything again.
- A tool's images are reported as text.

An agent is any function, so its graph can't be looked up. `LangGraphAgent.prepare_stream` is wrapped instead,
and acts as before in every run that is not a turn's (journal 3720).
"""

from __future__ import annotations

import contextlib
import functools
import json
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from typing import Any

from ag_ui.core import (
    BaseEvent,
    MessagesSnapshotEvent,
    RunAgentInput,
    StateSnapshotEvent,
    ToolCallResultEvent,
)

from ..turns._attempt import log
from ._ag_ui_state import Json
from ._langgraph_remote import RemoteGraph
from ._langgraph_remote_media import RemoteResults
from ._langgraph_remote_tasks import RemoteTasks, message_begun_by
from ._langgraph_replies import addressing
from ._langgraph_threads import Ending, Thread

# The runs in progress, by their threads' ids and by their own, since a wrapper may change either.
_runs: dict[str, GraphRun] = {}


class GraphRun:
    """One run of any agent. It changes nothing unless that has a `LangGraphAgent` make the run."""

    def __init__(self, earlier: Json | None, resumes: bool) -> None:
        """`earlier` is the last run's `checkpoint`, which this one begins from unless it `resumes`."""
        self._earlier, self._resumes = earlier or {}, resumes
        # A wrapper may choose among graphs, or run several. These are by their agents' names, latest last.
        self._threads: dict[str, Thread] = {}
        self._remote: RemoteGraph | None = None
        self.remote_tasks = RemoteTasks()
        self._thread: Thread | None = None
        # The state that the agent was given, and whether the thread has begun with the whole of that.
        self._state: Json = {}
        self._is_copy = False
        self._earlier_messages: set[str] = set()
        # The path of the task that has streamed each message, by the message's id.
        self._tasks: dict[str, str] = {}
        self._latest_task = ""
        # The content of each tool's result, by the call's id.
        self._results: dict[str, Any] = {}
        # The ids of the messages whose nodes wait at an interrupt. The graph's state does not have them yet.
        self.unfinished: set[str] = set()

    async def events(
        self, agent: Callable[[RunAgentInput], AsyncIterator[BaseEvent]], request: Json
    ) -> AsyncGenerator[BaseEvent, None]:
        # The agent may change what it is given.
        input = RunAgentInput.model_validate(json.loads(json.dumps(request)))
        self._state = request["state"] if isinstance(request["state"], dict) else {}
        self._earlier_messages = {it["id"] for it in request["messages"]}
        _runs.update(dict.fromkeys(ids := (input.thread_id, input.run_id), self))
        self._remote = remote = RemoteGraph(request, self._state, self._earlier)
        events, results = None, RemoteResults()
        try:
            async for event in (events := agent(input)):
                if self._thread is None:
                    remote.check(event)
                    results.mend(event)
                    self.remote_tasks.take(event)
                    if isinstance(event, MessagesSnapshotEvent):
                        self.unfinished.clear()
                        self.unfinished.update(self.remote_tasks.unfinished())
                yield await self._mended(event) if self._thread else event
        finally:
            for id in ids:
                if _runs.get(id) is self:
                    del _runs[id]
            if close := getattr(events, "aclose", None):
                await close()

    async def end(self) -> Json:
        """Gives the `checkpoint` for the next answer, and the ids of the messages that a resume `repeats`."""
        if self._thread is None:
            checkpoint = self._remote and self._remote.checkpoint
            return self.remote_tasks.end() | ({"checkpoint": checkpoint} if checkpoint else {})
        latest, repeats = {it["agent"]: it for it in self._checkpoints()[::-1] if "agent" in it}, []
        for name, thread in self._threads.items():
            own, ending = await thread.end()
            latest.pop(name, None)
            latest[name] = own | {"agent": name}
            repeats += self._repeats(ending) if ending else []
        checkpoint, *others = reversed(latest.values())
        checkpoint |= {"others": others} if others else {}
        return {"checkpoint": checkpoint} | ({"repeats": repeats} if repeats else {})

    def _checkpoints(self) -> list[Json]:
        """The last of each graph that has run on this branch, latest first."""
        last = {key: value for key, value in self._earlier.items() if key != "others"}
        return [last, *self._earlier.get("others", [])] if last else []

    def _repeats(self, ending: Ending) -> list[str]:
        return [id for id, task in self._tasks.items() if ending.will_repeat(task)]

    async def prepare(self, original: Any, agent: Any, input: RunAgentInput, state: Any, config: Json) -> Any:
        self._threads.pop(agent.name, None)
        self._thread = self._threads[agent.name] = thread = Thread(agent.graph, config)
        input = input.model_copy(update={"messages": [*map(_for_langchain, input.messages)]})
        # A wrapper may have chosen a thread of its own, which has its state already.
        if not self._resumes and state.created_at is None:
            history = utils.agui_messages_to_langchain(input.messages[:-1])
            for checkpoint in self._checkpoints():
                if await thread.begin_from(checkpoint, history):
                    self._is_copy, state = True, await agent.graph.aget_state(config)
                    given = (input.state or {}).items()
                    input.state = {key: it for key, it in given if (key, it) not in self._state.items()}
                    break
                if "checkpoint_id" in checkpoint and checkpoint.get("agent", agent.name) == agent.name:
                    log.warning("LangGraph has lost the checkpoint %s, and its private state", checkpoint)
        own = next((it for it in self._checkpoints() if it.get("agent") == agent.name), {})
        if self._resumes:
            waiting = await thread.unanswered(own)
            if input.resume:
                # A wrapper may have asked a question of its own, beside one that a stopped turn has left.
                waiting &= {it.interrupt_id for it in input.resume}
            agent = addressing(agent, waiting)
        prepared = await original(agent, input, state, config)
        if prepared["stream"] is not None:
            prepared["stream"] = self._observed(prepared["stream"])
        return prepared

    async def _observed(self, stream: AsyncGenerator[Json, None]) -> AsyncGenerator[Json, None]:
        async with contextlib.aclosing(stream):
            async for event in stream:
                self._latest_task = task = event.get("metadata", {}).get("langgraph_checkpoint_ns", "")
                match event:
                    case {"event": "on_chat_model_stream", "data": {"chunk": chunk}}:
                        self._tasks[getattr(chunk, "id", "")] = task
                    case {"event": "on_tool_end", "data": {"output": output}}:
                        update = getattr(output, "update", None)
                        found = update.get("messages") if isinstance(update, dict) else output
                        for message in found if isinstance(found, list) else [found]:
                            if call := getattr(message, "tool_call_id", None):
                                self._results[call] = getattr(message, "content", None)
                yield event

    async def _mended(self, event: BaseEvent) -> BaseEvent:
        """A result that a wrapper has changed stays as it is."""
        if id := message_begun_by(event):
            self._tasks.setdefault(id, self._latest_task)
        elif isinstance(event, StateSnapshotEvent) and self._is_copy:
            # Before the run's end, a snapshot has only what the input and the nodes have given.
            event.snapshot = self._state | event.snapshot
        elif isinstance(event, ToolCallResultEvent):
            _restore(event, self._results.get(event.tool_call_id), utils.normalize_tool_content)
        elif isinstance(event, MessagesSnapshotEvent) and self._thread:
            if self._tasks.keys() - {it.id for it in event.messages} and await self._thread.is_interrupted():
                self.unfinished.update(self._repeats(await self._thread.ending()))
            # A node may add a result without calling a tool.
            results = (
                it for it in event.messages if it.role == "tool" and it.tool_call_id not in self._results
            )
            if unseen := [it for it in results if it.id not in self._earlier_messages]:
                contents = {it.id: it.content for it in await self._thread.messages()}
                for message in unseen:
                    _restore(message, contents.get(message.id), _as_in_snapshot)
        return event


def _restore(result: Any, content: Any, as_text: Callable[[Any], str]) -> None:
    if isinstance(content, list) and result.content == as_text(content):
        items = utils.convert_langchain_multimodal_to_agui([*map(_standard_block, content)])
        if any(it.type != "text" for it in items):
            result.content = items


def _standard_block(block: Any) -> Any:
    """LangGraph's adapter knows neither Anthropic's own form of an image, nor blocks of other data."""
    match block:
        case {"source": {"type": "base64", "media_type": str(mime), "data": str(data)}}:
            kind = "image" if mime.startswith("image/") else "file"
            return {"type": kind, "base64": data, "mime_type": mime}
        case {"type": "image", "source": {"type": "url", "url": str(url)}}:
            return {"type": "image", "url": url}
        case {"type": "image" | "audio" | "video" | "file"} if block.keys() & {"base64", "data", "url"}:
            return block
        case {"type": "text" | "image_url"}:
            return block
    return utils.normalize_tool_content([block])


def _as_in_snapshot(content: Any) -> str:
    return str(utils.stringify_if_needed(utils.resolve_message_content(content)))


def _for_langchain(message: Any) -> Any:
    """LangGraph's adapter converts the content of a user's message, but passes a result's on as it is."""
    if message.role != "tool" or isinstance(message.content, str):
        return message
    return message.model_copy(update={"content": utils.convert_agui_multimodal_to_langchain(message.content)})


def _wrap(original: Any) -> Any:
    @functools.wraps(original)
    async def prepare_stream(self: Any, input: RunAgentInput, agent_state: Any, config: Json) -> Any:
        if run := _runs.get(input.thread_id) or _runs.get(input.run_id):
            return await run.prepare(original, self, input, agent_state, config)
        return await original(self, input, agent_state, config)

    return prepare_stream


with contextlib.suppress(ImportError):
    from ag_ui_langgraph import LangGraphAgent, utils  # type: ignore[import-untyped]

    LangGraphAgent.prepare_stream = _wrap(LangGraphAgent.prepare_stream)
