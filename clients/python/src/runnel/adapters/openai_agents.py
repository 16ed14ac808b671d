"""Answers a turn with an agent of the OpenAI Agents SDK. docs/build/turns-frameworks.md is the guide.

Each response of a model, and each result of a tool, is a step of the turn. A later attempt runs the agent
from its beginning and is given those, so it gets to where the last one was without calling anything. None of
the SDK's own state is stored, so a waiting turn does not depend on its version (journal 1940).
"""

from __future__ import annotations

import asyncio
import contextvars
import copy
import hashlib
import inspect
from collections.abc import AsyncGenerator, Iterator
from typing import Any

from agents import (
    Agent,
    ApplyPatchTool,
    ComputerTool,
    CustomTool,
    FunctionTool,
    Handoff,
    LocalShellTool,
    Model,
    ModelProvider,
    RunConfig,
    RunContextWrapper,
    RunHooks,
    Runner,
    ShellTool,
    StreamEvent,
    Tool,
    ToolApprovalItem,
    ToolGuardrailFunctionOutput,
    ToolOutputGuardrail,
    ToolOutputGuardrailData,
    TResponseInputItem,
    UserError,
)
from agents.run import DEFAULT_MAX_TURNS
from agents.tool import invoke_function_tool
from agents.tool_context import ToolContext
from agents.util._approvals import evaluate_function_tool_approval
from openai.types.responses import (
    ResponseCompletedEvent,
    ResponseReasoningSummaryTextDeltaEvent,
    ResponseTextDeltaEvent,
)

from .._limits import Duration
from ..turns import Part, Turn
from ..turns._attempt import DEFAULT_WAIT, log
from . import _content, _parts
from ._early_results import EarlyResults
from ._json import as_json
from ._messages import Messages
from ._rate_limits import postpone_if_limited
from ._records import digest
from ._runs import Run

__all__ = ["input_of", "run"]

_TEXT_DELTAS = ("response.output_text.delta", "response.refusal.delta")
_REASONING_DELTAS = ("response.reasoning_summary_text.delta", "response.reasoning_text.delta")
_LOCAL_TOOLS = (ApplyPatchTool, ComputerTool, CustomTool, LocalShellTool)
# A tool is one step, with whatever models it calls.
_is_in_tool = contextvars.ContextVar("is_in_tool", default=False)


def input_of(turn: Turn) -> list[TResponseInputItem]:
    """The turn's history and message, as a model's input. Other values than content become text."""
    items: list[Any] = []
    for earlier in turn.history:
        content, parts = _content.of_earlier_turn(earlier)
        items.append({"role": "user", "content": _content.for_openai(content)})
        for pair in list(_parts.answered_calls(parts)):
            # The SDK merges calls that have one id, and some models reuse theirs. Others want 9 characters.
            id = digest(f"{earlier['id']}/{pair[0]}")[:9]
            for index in pair:
                parts[index] = {**parts[index], "id": id}
        items += (_item_of(part) for part in parts if not _parts.is_break(part))
    return [*items, {"role": "user", "content": _content.for_openai(turn.content, is_current=True)}]


def _item_of(part: Part) -> dict[str, Any]:
    if part["type"] == "text":
        return {"role": "assistant", "content": _parts.as_text(part["text"])}
    if part["type"] == _parts.USER_MESSAGE:
        return {"role": "user", "content": _content.for_openai(part["result"])}
    if part["type"] == "tool_result":
        return {
            "type": "function_call_output",
            "call_id": part["id"],
            "output": _content.for_openai(part["result"]),
        }
    arguments = _parts.as_text(part["arguments"])
    return {"type": "function_call", "call_id": part["id"], "name": part["name"], "arguments": arguments}


def _without_earlier_media(items: Any) -> Any:
    """A model's input, without the images and files that come before the last message of the user."""
    if isinstance(items, str):
        return items
    asked = max((index for index, item in enumerate(items) if item.get("role") == "user"), default=0)
    earlier = [
        item | {name: _content.without_media(item[name]) for name in ("content", "output") if name in item}
        for item in items[:asked]
    ]
    return earlier + items[asked:]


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
        steps = _Steps(turn, own)
        agent, config = steps.agent(agent), steps.config(run_config or RunConfig())
        results, texts = EarlyResults(hooks, steps.note_shown), _Texts(own.messages)
        while True:
            result = Runner.run_streamed(agent, start, context, max_turns, results.hooks, config)
            results.stream = result
            try:
                async for event in result.stream_events():
                    if event.type == "raw_response_event":
                        for part in texts.take(event.data):
                            yield part["text"] if part == {"type": "text", "text": part["text"]} else part
                    elif (call := _call_or_result_in(event)) and results.is_new(call):
                        for part in own.messages.add(call):
                            yield part if show_results else await own.conceal(part)
            except BaseException:
                result.cancel()
                raise
            if not result.interruptions:
                return
            # The state has the context.
            start, context = result.to_state(), None
            for asked in result.interruptions:
                if await steps.is_approved(asked, approval_timeout):
                    start.approve(asked)
                else:
                    start.reject(asked)


class _Texts:
    """Makes parts of the deltas in models' responses."""

    def __init__(self, messages: Messages) -> None:
        self._messages = messages
        # Chat Completions gives all items one id, so it takes this count to tell them apart.
        self._responses = 0
        self._reasoning: object = None

    def take(self, event: Any) -> Iterator[Part]:
        id = getattr(event, "item_id", None)
        if event.type in _TEXT_DELTAS:
            yield from self._messages.end(self._reasoning)
            yield from self._messages.add({"type": "text", "text": event.delta}, (self._responses, id))
        elif event.type in _REASONING_DELTAS:
            piece = self._responses, id, event.type, getattr(event, "summary_index", None)
            if piece != self._reasoning:
                yield from self._messages.end(self._reasoning)
            self._reasoning = piece
            yield from self._messages.add(_parts.reasoning(event.delta), piece)
        elif event.type == "response.output_item.done":
            yield from self._messages.end(self._reasoning)
            yield from self._messages.end((self._responses, getattr(event.item, "id", None)))
        elif event.type == "response.completed":
            self._responses += 1
            yield from self._messages.end_all()


def _call_or_result_in(event: StreamEvent) -> Part | None:
    if event.type == "run_item_stream_event":
        item = as_json(event.item.raw_item)
        if item.get("type") == "function_call":
            return _parts.tool_call(item["call_id"], item["name"], item["arguments"])
        if item.get("type") == "function_call_output":
            return _parts.tool_result(item["call_id"], item["output"])
    return None


def _with(original: Any, **attributes: object) -> Any:
    """A copy of the same class, which the SDK looks at. All turns share the original."""
    changed = copy.copy(original)
    vars(changed).update(attributes)
    return changed


class _Steps:
    """Makes copies of the SDK's objects whose calls are steps of one turn."""

    def __init__(self, turn: Turn, run: Run) -> None:
        self._turn, self._run = turn, run
        self._responses = 0
        # After an approval, the SDK first asks for the tools of the last response again.
        self._is_resuming = False
        # By the originals' and the copies' ids, since handoffs may form a cycle. Each pair keeps both alive.
        self._agents: dict[int, tuple[Agent[Any], Agent[Any]]] = {}
        # The ids of the calls in the stored responses.
        self._calls: set[str] = set()
        # The names of the tools whose results guardrails may replace.
        self._guarded: set[str] = set()

    @property
    def _next_response(self) -> str:
        return self._run.step_name(self._responses + 1)

    def _name_for(self, kind: str, call_id: str) -> str:
        """Some providers' ids are longer than a name may be."""
        return f"{kind}-{self._run.prefix}{hashlib.sha256(call_id.encode()).hexdigest()[:24]}"

    def _stored_calls(self, number: int) -> list[dict[str, Any]]:
        """The calls of functions in a response, if that is stored."""
        output = self._turn.steps.get(self._run.step_name(number), {}).get("output", [])
        return [item for item in output if item["type"] == "function_call"]

    def _used_tools(self, number: int) -> set[str]:
        """The names of the tools that a stored response has called, unless a call has yet to run."""
        steps, calls = self._turn.steps, self._stored_calls(number)
        has_gone_on = self._run.step_name(number + 1) in steps
        due = [it for it in calls if not has_gone_on and self._name_for("tool", it["call_id"]) not in steps]
        return {call["name"] for call in calls} - {call["name"] for call in due}

    def config(self, config: RunConfig) -> RunConfig:
        provider: ModelProvider = config.model_provider
        stepped = _with(provider, get_model=lambda name: self._model(provider.get_model(name)))
        changed: RunConfig = _with(config, model=self._model(config.model), model_provider=stepped)
        return changed

    def agent(self, agent: Agent[Any]) -> Agent[Any]:
        async def get_all_tools(context: RunContextWrapper[Any]) -> list[Tool]:
            tools = await type(agent).get_all_tools(stepped, context)
            # A stored response may have used a tool that has been turned off since.
            number, self._is_resuming = self._responses + (0 if self._is_resuming else 1), False
            used = self._used_tools(number) - {tool.name for tool in tools}
            former = [
                _with(it, is_enabled=True)
                for it in stepped.tools
                if isinstance(it, FunctionTool) and it.name in used
            ]
            dropped = used - {it.name for it in former} - {*map(_handoff_name, agent.handoffs)}
            self._guarded.update(it.name for it in tools if getattr(it, "tool_output_guardrails", None))
            return [*map(self._tool, [*tools, *former, *self._stand_ins(dropped, number)])]

        if id(agent) not in self._agents:
            stepped = agent.clone()
            self._agents[id(agent)] = self._agents[id(stepped)] = (agent, stepped)
            handoffs = [*map(self._handoff, agent.handoffs)]
            vars(stepped).update(
                model=self._model(agent.model), handoffs=handoffs, get_all_tools=get_all_tools
            )
        return self._agents[id(agent)][1]

    def _stand_ins(self, names: set[str], number: int) -> Iterator[FunctionTool]:
        """Tools in the place of dropped ones, which give a stored response's calls their stored results."""
        steps = self._turn.steps
        # An earlier release has not stored which results the model got as they were.
        guarded = steps.get(self._run.step_name(number), {}).get("guarded")
        for name in sorted(names) if guarded is not None else []:
            guardrail: ToolOutputGuardrail[Any] = ToolOutputGuardrail(self._show_as_before)
            guardrails = [guardrail] if name in guarded else []
            schema = {"type": "object", "properties": {}}
            yield FunctionTool(name, "", schema, _refuse_call, tool_output_guardrails=guardrails)

    def _show_as_before(self, data: ToolOutputGuardrailData) -> ToolGuardrailFunctionOutput:
        name = self._name_for("shown", data.context.tool_call_id)
        shown = self._turn.steps.get(name, {"text": "The tool's result is withheld."})
        if "text" in shown:
            return ToolGuardrailFunctionOutput.reject_content(shown["text"])
        return ToolGuardrailFunctionOutput.allow()

    async def note_shown(self, tool: FunctionTool, call_id: str, result: Any) -> None:
        """Stores the verdict of a tool's guardrails, which are gone if a deploy drops the tool."""
        steps, name = self._turn.steps, self._name_for("shown", call_id)
        if tool.tool_output_guardrails and name not in steps:
            is_whole = result == steps.get(self._name_for("tool", call_id))
            await self._turn.step(name, lambda: {} if is_whole else {"text": str(result)})

    async def is_approved(self, request: ToolApprovalItem, timeout: Duration) -> bool:
        if request.call_id is None or request.call_id not in self._calls:
            # The next attempt would ask the model again, and might run another call than the approved one.
            raise RuntimeError(f"{request.name} needs approval inside an agent that is a tool; use a handoff")
        self._is_resuming = True
        prompt = _parts.tool_call(request.call_id, request.name or "", request.arguments or "")
        reply = await self._turn.wait(self._name_for("approval", request.call_id), prompt, timeout=timeout)
        return _parts.approves(reply)

    def _handoff(self, target: Any) -> Any:
        async def invoke(context: RunContextWrapper[Any], arguments: str) -> Agent[Any]:
            return self.agent(await target.on_invoke_handoff(context, arguments))

        async def is_enabled(*arguments: Any) -> bool:
            if any(call["name"] == target.tool_name for call in self._stored_calls(self._responses + 1)):
                return True
            verdict = target.is_enabled(*arguments) if callable(target.is_enabled) else target.is_enabled
            return bool(await verdict if inspect.isawaitable(verdict) else verdict)

        if not isinstance(target, Handoff):
            return self.agent(target)
        return _with(target, on_invoke_handoff=invoke, is_enabled=is_enabled)

    def _tool(self, tool: Tool) -> Any:
        if isinstance(tool, _LOCAL_TOOLS) or (isinstance(tool, ShellTool) and tool.executor):
            raise TypeError(f"{tool.name} would run again in every attempt; make it a function tool")
        if not isinstance(tool, FunctionTool):
            return tool

        async def invoke(context: ToolContext[Any], arguments: str) -> Any:
            async def call() -> Any:
                outside = _is_in_tool.set(True)
                try:
                    return as_json(
                        await invoke_function_tool(function_tool=tool, context=context, arguments=arguments)
                    )
                finally:
                    _is_in_tool.reset(outside)

            name = self._name_for("tool", context.tool_call_id)
            if name not in self._turn.steps and self._next_response in self._turn.steps:
                # An earlier attempt went on without it, as after a guardrail's refusal.
                return _parts.NOT_RUN
            return await self._turn.step(name, call)

        async def needs_approval(context: RunContextWrapper[Any], arguments: Any, call_id: str) -> bool:
            # What has been decided stands, even if the policy has changed since.
            if self._name_for("approval", call_id) in self._turn.replies:
                return True
            if self._name_for("tool", call_id) in self._turn.steps:
                return False
            # The SDK asks a person if a default or a coercion would change what the policy has seen.
            verdict = await evaluate_function_tool_approval(tool, context, _parts.as_text(arguments), call_id)
            return verdict.outcome != "invoke"

        # The timeout applies inside the step, so that it is stored as the call's result.
        return _with(tool, on_invoke_tool=invoke, needs_approval=needs_approval, timeout_seconds=None)

    def _model(self, model: Model | str | None) -> Any:
        if not isinstance(model, Model):
            return model

        def stream_response(*args: Any, **options: Any) -> Any:
            # A run inside a tool inherits this copy, so only the call can tell whose response it is.
            if _is_in_tool.get():
                return model.stream_response(*args, **options)
            return self._respond(model, args, options)

        return _with(model, stream_response=stream_response)

    async def _respond(self, model: Model, args: Any, options: Any) -> AsyncGenerator[Any, None]:
        """Holds a response's last event back until it is stored, so that no tool runs before that."""
        turn, name = self._turn, self._next_response
        events: asyncio.Queue[Any] = asyncio.Queue()
        completed: Any = None
        streamed: set[str] = set()

        async def ask() -> Any:
            nonlocal completed
            try:
                async for event in _stream(model, args, options):
                    if event.type == "response.completed":
                        completed = event
                    else:
                        events.put_nowait(event)
            except Exception as error:
                postpone_if_limited(error, turn.attempt)
                raise
            if completed is None:
                raise RuntimeError("the model's stream has ended without a response")
            if usage := completed.response.usage:
                turn.add_usage(input_tokens=usage.input_tokens or 0, output_tokens=usage.output_tokens or 0)
            # These two only repeat the request.
            return {"guarded": sorted(self._guarded)} | completed.response.model_dump(
                mode="json",
                by_alias=True,
                exclude_unset=True,
                exclude={"instructions", "tools"},
                warnings=False,
            )

        step = asyncio.create_task(turn.step(name, ask))
        step.add_done_callback(lambda _: events.put_nowait(None))
        try:
            while (event := await events.get()) is not None:
                streamed.add(event.type)
                yield event
            response = step.result()
        finally:
            step.cancel()
            await asyncio.gather(step, return_exceptions=True)
        self._responses += 1
        self._calls.update(item.get("call_id") or item.get("id") for item in response["output"])
        # A stored response has had no deltas, and nor has one from a provider that does not stream.
        for event in _deltas_of(response):
            if streamed.isdisjoint(_TEXT_DELTAS if event.type in _TEXT_DELTAS else _REASONING_DELTAS):
                yield event
        yield completed or ResponseCompletedEvent.construct(type="response.completed", response=response)


async def _stream(model: Model, args: Any, options: Any) -> AsyncGenerator[Any, None]:
    """Asks again without the earlier turns' images if the input is refused, or they would fail every turn."""
    has_begun = False
    try:
        async for event in model.stream_response(*args, **options):
            has_begun = True
            yield event
    except Exception as error:
        is_refusal = isinstance(error, UserError) or _content.is_refusal(error)
        instructions, items, *rest = args
        if has_begun or not is_refusal or (fewer := _without_earlier_media(items)) == items:
            raise
        log.warning("a model has refused its input, and is asked again without earlier images: %s", error)
        async for event in model.stream_response(instructions, fewer, *rest, **options):
            yield event


def _handoff_name(target: Any) -> str:
    return target.tool_name if isinstance(target, Handoff) else Handoff.default_tool_name(target)


async def _refuse_call(context: ToolContext[Any], _: str) -> None:
    raise RuntimeError(f"the agent no longer has the tool {context.tool_name}")


def _deltas_of(response: dict[str, Any]) -> Iterator[Any]:
    """Events with the text of a stored response."""
    for item in response["output"]:
        place: dict[str, Any] = {"item_id": item.get("id")}
        if item["type"] == "message":
            for piece in item["content"]:
                text = piece.get("text") or piece.get("refusal", "")
                yield ResponseTextDeltaEvent.construct(type=_TEXT_DELTAS[0], delta=text, **place)
        elif item["type"] == "reasoning":
            for number, piece in enumerate((item.get("summary") or []) + (item.get("content") or [])):
                yield ResponseReasoningSummaryTextDeltaEvent.construct(
                    type=_REASONING_DELTAS[0], delta=piece["text"], summary_index=number, **place
                )
