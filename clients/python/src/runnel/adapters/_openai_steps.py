"""Makes the calls of an OpenAI agent's models, tools and guardrails steps of a turn.

The first attempt gives the SDK what the application's own objects have returned. A replay gives it the stored
outcomes, changes the context as they did, and calls nothing, so it can change no outcome.
"""

from __future__ import annotations

import asyncio
import contextlib
import copy
import inspect
import json
from collections import Counter
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterator
from typing import Any

from agents import (
    Agent,
    ApplyPatchTool,
    ComputerTool,
    CustomTool,
    FunctionTool,
    GuardrailFunctionOutput,
    Handoff,
    InputGuardrailResult,
    InputGuardrailTripwireTriggered,
    LocalShellTool,
    Model,
    ModelProvider,
    ModelResponse,
    OutputGuardrailResult,
    RunConfig,
    RunContextWrapper,
    ShellTool,
    Tool,
    ToolApprovalItem,
    ToolGuardrailFunctionOutput,
    ToolInputGuardrail,
    ToolInputGuardrailTripwireTriggered,
    ToolOutputGuardrail,
    ToolOutputGuardrailTripwireTriggered,
)
from agents.tool import _DEFAULT_FAILURE_HANDLED_ATTR, _invoke_function_tool_with_metadata
from agents.tool_context import ToolContext
from agents.util._approvals import evaluate_function_tool_approval

from .._limits import Duration
from ..turns import Fail, Postpone, Turn
from . import _content, _parts, _values
from . import _openai_responses as responses
from ._changes import Changes
from ._json import as_json
from ._openai_history import Json
from ._openai_hooks import HookCalls
from ._openai_inner_runs import Caller, current_caller, stand_in, unstepped
from ._openai_outcomes import error_outcome, is_outcome, outcome_of, replayed
from ._rate_limits import is_limit
from ._records import digest

_LOCAL_TOOLS = (ApplyPatchTool, ComputerTool, CustomTool, LocalShellTool)
_WITHHELD = "The tool's result is withheld."
# A step may have about 1 MiB, and its changes to the context count too.
_MAX_BYTES = 768 << 10


class Steps:
    """Makes stand-ins for the SDK's objects in one run. The names of their steps have `prefix`."""

    def __init__(self, turn: Turn, prefix: str, context: Any, outer: Steps | None = None) -> None:
        self._turn, self._prefix, self._changes = turn, prefix, Changes(turn, context)
        self.hook_calls = HookCalls(turn, prefix, self._changes)
        self._context = context
        # The steps that were stored before this run began.
        self._earlier = set(turn.steps)
        self._is_inner = outer is not None
        self._root: Steps = outer._root if outer else self
        self._responses = 0
        # After an approval, the SDK first asks for the tools of the last response again.
        self._is_resuming = False
        # The originals and their copies, by the originals' ids, since handoffs may form a cycle.
        self._agents: dict[int, tuple[Agent[Any], Agent[Any]]] = {}
        # The ids of the calls in the stored responses, and of those whose tools have begun.
        self._calls: set[str] = set()
        self._begun: set[str] = set()
        # The names of the tools whose results guardrails may replace.
        self._guarded: set[str] = set()
        # How often each guardrail has been asked.
        self._asked: Counter[str] = Counter()
        # The verdicts of the input guardrails that run beside the model. A refusal is an error.
        self._screenings: list[asyncio.Future[BaseException | None]] = []
        # The latest response's results that have images or files, by the text that the SDK makes of them.
        self._media: dict[str, Any] = {}
        self._open_verdicts = 0
        # What the output guardrails change in the run's output, and whether they have.
        self._edits: Changes | None = None
        self.is_output_edited = False
        # What a tool has raised to end the attempt.
        self.ending: Exception | None = None

    @property
    def is_output_in_doubt(self) -> bool:
        """Whether an output guardrail has been asked, and has not passed."""
        return self._open_verdicts > 0

    def response(self, number: int) -> tuple[str, Json]:
        return (name := self._response_name(number)), self._turn.steps[name]

    def has_begun(self, call_id: str) -> bool:
        return call_id in self._begun or self._name_for("tool", call_id) in self._turn.steps

    def calls_made_after(self, number: int) -> Iterator[Json]:
        """Those of the stored responses that follow one."""
        while self._response_name(number := number + 1) in self._turn.steps:
            yield from (it for it in self._stored_calls(number) if self.has_begun(it["call_id"]))

    def media_of(self, output: Any) -> Any:
        return self._media.get(str(output))

    def _response_name(self, number: int) -> str:
        return f"model-{self._prefix}{number}"

    @property
    def _next_response(self) -> str:
        return self._response_name(self._responses + 1)

    def _name_for(self, kind: str, call_id: str) -> str:
        return f"{kind}-{self._prefix}{_parts.call_digest(call_id)}"

    def _stored_calls(self, number: int) -> list[Json]:
        """The calls of functions in a response, if that is stored."""
        output = self._turn.steps.get(self._response_name(number), {}).get("output", [])
        return [item for item in output if item["type"] == "function_call"]

    def _used_tools(self, number: int) -> set[str]:
        """The names of the tools that a stored response has called, unless a call has yet to run."""
        steps, calls = self._turn.steps, self._stored_calls(number)
        has_gone_on = self._response_name(number + 1) in steps
        due = [it for it in calls if not has_gone_on and self._name_for("tool", it["call_id"]) not in steps]
        return {call["name"] for call in calls} - {call["name"] for call in due}

    async def _step(self, name: str, function: Callable[[], Awaitable[Json]], is_agent: bool = False) -> Any:
        """A step of the application's code, whose result also has its changes to the context."""

        async def call() -> Json:
            changes = self.hook_calls.watch()
            outside = current_caller.set(caller := Caller(self, name, is_agent, asyncio.get_running_loop()))
            try:
                return await function() | changes()
            finally:
                caller.is_running = False
                current_caller.reset(outside)

        return await self._turn.step(name, call)

    async def _verdict(self, name: str, function: Callable[[], Awaitable[Json]]) -> Json:
        """A guardrail whose change to the context can't be stored is asked again, to make that change."""
        is_stored = name in self._turn.steps
        verdict: Json = await self._step(name, function)
        if is_stored and "lost" in verdict:
            return await function()
        if is_stored:
            self._changes.restore([verdict])
        return verdict

    def _next_verdict(self, subject: str) -> str:
        self._asked[subject] += 1
        return self._name_for("verdict", f"{subject}/{self._asked[subject]}")

    def config(self, config: RunConfig) -> RunConfig:
        provider: ModelProvider = unstepped(config.model_provider)
        stepped = stand_in(provider, get_model=lambda name: self._model(provider.get_model(name)))
        changed: RunConfig = stand_in(
            config, model=self._model(config.model), model_provider=stepped, **self._guardrails_of(config)
        )
        return changed

    def agent(self, agent: Agent[Any]) -> Agent[Any]:
        async def get_all_tools(context: RunContextWrapper[Any]) -> list[Tool]:
            tools = await type(agent).get_all_tools(stepped, context)
            # A stored response may have used a tool that has been turned off since.
            number, self._is_resuming = self._responses + (0 if self._is_resuming else 1), False
            used = self._used_tools(number) - {tool.name for tool in tools}
            former = [
                stand_in(it, is_enabled=True)
                for it in stepped.tools
                if isinstance(it, FunctionTool) and it.name in used
            ]
            dropped = used - {it.name for it in former} - {*map(_handoff_name, agent.handoffs)}
            self._guarded.update(it.name for it in tools if getattr(it, "tool_output_guardrails", None))
            return [*map(self._tool, [*tools, *former, *self._stand_ins(dropped, number)])]

        if id(agent := unstepped(agent)) not in self._agents:
            # `clone` calls the constructor, and a subclass may have its own.
            stepped = agent.clone() if type(agent) is Agent else copy.copy(agent)
            self._agents[id(agent)] = (agent, stepped)
            vars(stepped).update(
                model=self._model(agent.model),
                handoffs=[*map(self._handoff, agent.handoffs)],
                get_all_tools=get_all_tools,
                hooks=None if agent.hooks is None else self.hook_calls.wrap(agent.hooks),
                _unstepped=agent,
                _is_outermost=not self._is_inner,
                **self._guardrails_of(agent),
            )
        return self._agents[id(agent)][1]

    def _stand_ins(self, names: set[str], number: int) -> Iterator[FunctionTool]:
        """Tools in the place of dropped ones, which give a stored response's calls their stored results."""
        # An earlier release has not stored which results the model got as they were.
        if "guarded" in self._turn.steps.get(self._response_name(number), {}):
            for name in sorted(names):
                yield FunctionTool(name, "", {"type": "object", "properties": {}}, _refuse_call)

    async def is_approved(self, request: ToolApprovalItem, timeout: Duration) -> bool:
        if request.call_id is None or request.call_id not in self._calls:
            # The outer call has been stored without the inner run's end, and could not be resumed.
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
        return stand_in(target, on_invoke_handoff=invoke, is_enabled=is_enabled)

    def _guardrails_of(self, owner: Agent[Any] | RunConfig) -> dict[str, list[Any]]:
        return {
            "input_guardrails": [self._input_guardrail(unstepped(it)) for it in owner.input_guardrails or []],
            "output_guardrails": [
                self._output_guardrail(unstepped(it)) for it in owner.output_guardrails or []
            ],
        }

    async def _judge(
        self, subject: str, run: Callable[[], Awaitable[Any]], edits: Changes | None = None
    ) -> GuardrailFunctionOutput:
        live: list[GuardrailFunctionOutput] = []

        async def ask() -> Json:
            watched = edits.watch() if edits else dict
            live.append(output := (await run()).output)
            verdict: Json = {"tripped": bool(output.tripwire_triggered)}
            if edited := watched():
                verdict["edits"] = edited
            # A handler finds this on the error of a guardrail that has tripped.
            with contextlib.suppress(_values.Unstorable):
                return verdict | {"info": _values.encode(output.output_info if verdict["tripped"] else None)}
            return verdict

        verdict = await self._verdict(self._next_verdict(subject), ask)
        if edits and "edits" in verdict:
            self.is_output_edited = True
            edits.restore([] if live else [verdict["edits"]])
        return (
            live[0]
            if live
            else GuardrailFunctionOutput(_values.decode(verdict.get("info")), verdict["tripped"])
        )

    def _input_guardrail(self, guardrail: Any) -> Any:
        async def run(agent: Agent[Any], input: Any, context: Any) -> InputGuardrailResult:
            self._screenings.append(screening := asyncio.get_running_loop().create_future())
            refusal: BaseException | None = None
            try:
                subject = f"input/{guardrail.get_name()}"
                output = await self._judge(subject, lambda: guardrail.run(agent, input, context))
                result = InputGuardrailResult(guardrail=guardrail, output=output)
                refusal = InputGuardrailTripwireTriggered(result) if output.tripwire_triggered else None
                return result
            except BaseException as error:
                refusal = error
                raise
            finally:
                screening.set_result(refusal)

        return stand_in(guardrail, run=run)

    async def _await_screenings(self) -> None:
        """Nothing of a response is shown, stored or run before the input has passed."""
        if self._screenings:
            ends = await asyncio.shield(asyncio.gather(*self._screenings))
            # The SDK cancels the other guardrails when one has tripped.
            for refusal in sorted(filter(None, ends), key=lambda it: not isinstance(it, Exception)):
                raise refusal
            self._screenings = [it for it in self._screenings if not it.done()]

    def _output_guardrail(self, guardrail: Any) -> Any:
        async def run(context: Any, agent: Agent[Any], agent_output: Any) -> OutputGuardrailResult:
            self._open_verdicts += 1
            subject = f"output/{guardrail.get_name()}"
            edits = self._edits = self._edits or Changes(self._turn, agent_output)
            output = await self._judge(subject, lambda: guardrail.run(context, agent, agent_output), edits)
            self._open_verdicts -= not output.tripwire_triggered
            return OutputGuardrailResult(guardrail, agent_output, agent, output)

        return stand_in(guardrail, run=run)

    def _tool(self, tool: Tool) -> Any:
        is_local = isinstance(tool, _LOCAL_TOOLS) or (isinstance(tool, ShellTool) and tool.executor)
        # An inner run is repeated only if the tool around it was cut short.
        if is_local and not self._is_inner:
            raise TypeError(f"{tool.name} would run again in every attempt; make it a function tool")
        if not isinstance(tool, FunctionTool):
            return tool

        async def invoke(context: ToolContext[Any], arguments: str) -> Any:
            return await self._invoke(tool, context, arguments)

        async def needs_approval(context: RunContextWrapper[Any], arguments: Any, call_id: str) -> bool:
            # What has been decided stands, even if the policy has changed since.
            if self._name_for("approval", call_id) in self._turn.replies:
                return True
            # The code around an inner run gives its approvals, and expects to be asked again.
            if self._name_for("tool", call_id) in self._turn.steps and not self._is_inner:
                return False
            # The SDK asks a person if a default or a coercion would change what the policy has seen.
            verdict = await evaluate_function_tool_approval(tool, context, _parts.as_text(arguments), call_id)
            return verdict.outcome != "invoke"

        before, after = tool.tool_input_guardrails, tool.tool_output_guardrails
        return stand_in(
            tool,
            on_invoke_tool=invoke,
            needs_approval=needs_approval,
            # The timeout applies inside the step, so that it is stored as the call's result.
            timeout_seconds=None,
            tool_input_guardrails=before and [ToolInputGuardrail(self._admit(before), _names_of(before))],
            tool_output_guardrails=after and [ToolOutputGuardrail(self._vet(tool), _names_of(after))],
        )

    async def _invoke(self, tool: FunctionTool, context: ToolContext[Any], arguments: str) -> Any:
        steps, id = self._turn.steps, context.tool_call_id
        name = self._name_for("tool", id)
        if name not in steps and self._next_response in steps:
            # An earlier attempt went on without it, as after a guardrail's refusal.
            return replayed(error_outcome(_parts.NOT_RUN), tool, context)[0]
        live: list[Any] = []

        async def call() -> Json:
            with responses.additions_to(context.usage) as added:
                result = await _invoke_function_tool_with_metadata(
                    function_tool=self._with_endings(tool), context=context, arguments=arguments
                )
            live.append(result.output)
            setattr(context, _DEFAULT_FAILURE_HANDLED_ATTR, result.is_sdk_generated_error)
            if result.is_sdk_generated_error:
                return error_outcome(result.output) | added
            return outcome_of(result.output, tool, context) | added

        async def stored_call() -> Json:
            return {"repeats": True} if self._is_too_large(outcome := await call()) else outcome

        # The stored calls of this response have ended before any that runs now.
        names = (self._name_for("tool", it["call_id"]) for it in self._stored_calls(self._responses))
        self._changes.restore(steps[it] for it in names if it in self._earlier and is_outcome(steps[it]))
        self._begun.add(id)
        try:
            stored = await self._step(name, stored_call, tool._is_agent_tool)
            is_replay = not live
            if is_replay and self._is_inner and "repeats" in stored:
                stored = await call()
            elif is_replay and is_outcome(stored):
                responses.add_again(context.usage, stored)
        except (Fail, Postpone) as ending:
            self._root.ending = ending
            raise
        value = await self._replay(stored, tool, context) if is_replay else live[0]
        if is_outcome(stored) and _content.has_media(stored["output"]):
            self._media[str(value)] = stored["output"]
        return value

    async def _replay(self, stored: Any, tool: FunctionTool, context: ToolContext[Any]) -> Any:
        name = self._name_for("shown", context.tool_call_id)
        value, is_equal = replayed(stored, tool, context) if is_outcome(stored) else (stored, True)
        was_guarded = tool.name in self.response(self._responses)[1].get("guarded", ())
        if was_guarded and name not in self._turn.steps and not (is_equal and tool.tool_output_guardrails):
            # The guardrails were cut short, and can't be given what they would have seen.
            await self._turn.step(name, lambda: {"text": _WITHHELD})
        verdict = self._turn.steps.get(name, {})
        if "text" in verdict or ("tripped" in verdict and not tool.tool_output_guardrails):
            return replayed(error_outcome(verdict.get("text", _WITHHELD)), tool, context)[0]
        if "outcome" in verdict:
            value, is_equal = replayed(verdict["outcome"], tool, context)
        if not is_equal and callable(getattr(context.agent, "tool_use_behavior", None)):
            raise _values.Unstorable(
                f"`tool_use_behavior` needs the result of {tool.name}, which can't be stored"
            )
        return value

    def _with_endings(self, tool: FunctionTool) -> FunctionTool:
        """The SDK gives the model a tool's error as text. Those that end the attempt must get past that."""
        own: Any = copy.copy(tool)
        if own.on_invoke_tool is tool.on_invoke_tool or not hasattr(own.on_invoke_tool, "_on_handled_error"):
            return tool
        handle = own.on_invoke_tool._on_handled_error

        def on_error(failed: FunctionTool, error: Exception, *rest: Any) -> None:
            if isinstance(error, Fail | Postpone) or (tool._is_agent_tool and is_limit(error)):
                self._root.ending = error
            if self._root.ending:
                raise error
            handle(failed, error, *rest)

        own.on_invoke_tool._on_handled_error = on_error
        return own  # type: ignore[no-any-return]

    def _admit(self, guardrails: list[Any]) -> Callable[[Any], Awaitable[ToolGuardrailFunctionOutput]]:
        async def admit(data: Any) -> ToolGuardrailFunctionOutput:
            # The SDK may ask once before an approval, and once after it.
            name = self._next_verdict(f"call/{data.context.tool_call_id}")
            steps, live = self._turn.steps, list[Any]()
            if name not in steps and self._name_for("tool", data.context.tool_call_id) in steps:
                return ToolGuardrailFunctionOutput.allow()
            verdict = await self._verdict(name, lambda: _ask_all(guardrails, data, live))
            return _enforced(verdict, live or guardrails, ToolInputGuardrailTripwireTriggered)

        return admit

    def _vet(self, tool: FunctionTool) -> Callable[[Any], Awaitable[ToolGuardrailFunctionOutput]]:
        guardrails: list[Any] = tool.tool_output_guardrails or []

        async def vet(data: Any) -> ToolGuardrailFunctionOutput:
            async def ask() -> Json:
                before = outcome_of(data.output, tool, data.context)
                verdict = await _ask_all(guardrails, data, live)
                # A guardrail may redact the value in place.
                after = outcome_of(data.output, tool, data.context)
                return verdict or ({} if after == before else {"outcome": after})

            name, live = self._name_for("shown", data.context.tool_call_id), list[Any]()
            if name in self._turn.steps:
                self._changes.restore([verdict := self._turn.steps[name]])
            else:
                verdict = await self._step(name, ask)
            return _enforced(verdict, live or guardrails, ToolOutputGuardrailTripwireTriggered)

        return vet

    def _model(self, model: Model | str | None) -> Any:
        if not isinstance(model := unstepped(model), Model):
            return model
        return stand_in(
            model,
            stream_response=lambda *args, **options: self._stream(model, args, options),
            get_response=lambda *args, **options: self._get(model, args, options),
        )

    def _is_too_large(self, result: Json) -> bool:
        """An inner run makes such a call again in a replay, which only a tool that was cut short needs."""
        return self._is_inner and len(json.dumps(result)) > _MAX_BYTES

    async def _response_step(self, ask: Callable[[], Awaitable[Json]]) -> Json:
        async def stored_answer() -> Json:
            response = await ask()
            # A response with calls must keep their ids.
            is_last = all(it["type"] != "function_call" for it in response["output"])
            return {"output": [], "repeats": True} if is_last and self._is_too_large(response) else response

        is_stored = self._next_response in self._turn.steps
        stored: Json = await self._turn.step(self._next_response, stored_answer)
        return await ask() if is_stored and "repeats" in stored else stored

    def _note(self, response: Json) -> None:
        self._responses += 1
        self.hook_calls.note_response()
        self._calls.update(item.get("call_id") or item.get("id") for item in response["output"])
        self._media.clear()

    async def _get(self, model: Model, args: Any, options: Any) -> ModelResponse:
        live: list[ModelResponse] = []

        async def ask() -> Json:
            live.append(await responses.get(self._turn, model, args, options))
            await self._await_screenings()
            return {"guarded": sorted(self._guarded)} | responses.stored_response(live[0])

        self._note(stored := await self._response_step(ask))
        return live[0] if live else responses.response_of(stored)

    async def _stream(self, model: Model, args: Any, options: Any) -> AsyncGenerator[Any, None]:
        """Holds a response's last event back until it is stored, so that no tool runs before that."""
        events: asyncio.Queue[Any] = asyncio.Queue()
        completed: Any = None

        async def ask() -> Json:
            nonlocal completed
            async for event in responses.stream(self._turn, model, args, options):
                if event.type == "response.completed":
                    completed = event
                else:
                    events.put_nowait(event)
            if completed is None:
                raise RuntimeError("the model's stream has ended without a response")
            await self._await_screenings()
            return {"guarded": sorted(self._guarded)} | responses.stored_event(completed)

        step = asyncio.create_task(self._response_step(ask))
        step.add_done_callback(lambda _: events.put_nowait(None))
        try:
            while (event := await events.get()) is not None:
                if self._screenings:
                    await self._await_screenings()
                yield event
            response = step.result()
        finally:
            step.cancel()
            await asyncio.gather(step, return_exceptions=True)
        self._note(response)
        yield completed or responses.event_of(response)

    def inner(self, caller: Caller, agent: Agent[Any], input: Any, context: Any) -> Steps:
        """A run with another input, instructions or context than the stored one is another run."""
        context = context.context if isinstance(context, RunContextWrapper) else context
        subject = ""
        if not caller.is_agent:
            given = _values.data_in([agent.instructions, None if context is self._context else context])
            subject = digest(json.dumps([agent.name, as_json(input), given]))
        caller.counts[subject] += 1
        prefix = digest(f"{caller.name}/{subject}/{caller.counts[subject]}")[:16]
        caller.runs.append(steps := Steps(self._turn, f"{prefix}-", context, self))
        return steps

    def owns(self, agent: object) -> bool:
        return any(agent is stepped for _, stepped in self._agents.values())


async def _ask_all(guardrails: list[Any], data: Any, objection: list[Any]) -> Json:
    """Asks a tool's guardrails as the SDK does. `objection` gets the one that objects, and its output."""
    for guardrail in guardrails:
        output = await guardrail.run(data)
        if (behavior := output.behavior)["type"] != "allow":
            objection += guardrail, output
            return (
                {"text": behavior["message"]} if "message" in behavior else {"tripped": guardrail.get_name()}
            )
    return {}


def _enforced(verdict: Json, found: list[Any], error: Any) -> ToolGuardrailFunctionOutput:
    """`found` is the objection, or in a replay the guardrails."""
    if "tripped" in verdict:
        if not isinstance(output := found[-1], ToolGuardrailFunctionOutput):
            named = [it for it in found if it.get_name() == verdict["tripped"]]
            found, output = named or found, ToolGuardrailFunctionOutput.raise_exception()
        raise error(guardrail=found[0], output=output)
    if "text" in verdict:
        return ToolGuardrailFunctionOutput.reject_content(verdict["text"])
    return ToolGuardrailFunctionOutput.allow()


def _names_of(guardrails: list[Any]) -> str:
    return ", ".join(it.get_name() for it in guardrails)


def _handoff_name(target: Any) -> str:
    return target.tool_name if isinstance(target, Handoff) else Handoff.default_tool_name(target)


async def _refuse_call(context: ToolContext[Any], _: str) -> None:
    raise RuntimeError(f"the agent no longer has the tool {context.tool_name}")
