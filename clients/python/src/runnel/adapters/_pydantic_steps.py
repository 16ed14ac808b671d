"""Makes the responses and the tool calls of a Pydantic AI run steps of a turn, and bills its responses.

A response is stored before its tools run, so a call keeps its id through a kill. A run inside a tool or a
hook has steps of its own. Any code can begin such a run, so `Agent.iter` is wrapped. It acts as before
everywhere else (journal 4642).
"""

from __future__ import annotations

import asyncio
import base64
import contextlib
import contextvars
import dataclasses
import functools
import json
import zlib
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from typing import Any

from pydantic import TypeAdapter
from pydantic_ai import (
    Agent,
    ApprovalRequired,
    CallDeferred,
    CallToolsNode,
    ModelRetry,
    RunContext,
    RunUsage,
    ToolFailed,
)
from pydantic_ai.capabilities import AbstractCapability, CapabilityOrdering, Hooks
from pydantic_ai.exceptions import SkipModelRequest, ToolFailedError, ToolRetryError
from pydantic_ai.messages import (
    ModelMessage,
    ModelMessagesTypeAdapter,
    ModelResponse,
    ThinkingPart,
    ToolCallPart,
)
from pydantic_ai.models import Model
from pydantic_ai.models.wrapper import WrapperModel

from ..turns import Part, Turn
from . import _parts, _values
from ._changes import Changes, without_lost
from ._json import as_json
from ._pydantic_hook_calls import HookCalls
from ._pydantic_replay import Replayed
from ._records import digest
from ._step_log import StepLog, pieces_of

Json = dict[str, Any]
Tell = Callable[[list[Part]], Awaitable[None]]

# A step may have about 1 MiB. A tool with a larger result runs again in a replay.
_MAX_BYTES = 768 << 10
# The errors whose message the model is given.
_REFUSALS: dict[str, Any] = {"retry": ModelRetry, "failed": ToolFailed}
_REFUSAL_ERRORS = (ModelRetry, ToolFailed, ToolRetryError, ToolFailedError)
# The errors that end a run until it is given a reply.
_QUESTIONS: dict[str, Any] = {"approval": ApprovalRequired, "deferred": CallDeferred}
_REPEATS = {"repeats": True}
_USAGE = TypeAdapter(RunUsage)
# The hooks that can reject or rewrite what a model has written.
_JUDGING_HOOKS = (
    *("after_model_request", "wrap_model_request", "after_run", "wrap_run"),
    *(f"{when}_output_{what}" for when in ("before", "after", "wrap") for what in ("validate", "process")),
)


def packed(message: ModelMessage) -> str:
    data = ModelMessagesTypeAdapter.dump_json([message], fallback=str)
    return base64.b64encode(zlib.compress(data)).decode()


def unpacked(text: str) -> Any:
    return ModelMessagesTypeAdapter.validate_json(zlib.decompress(base64.b64decode(text)))[0]


def parts_of(message: ModelMessage) -> list[Part]:
    return [
        {"type": _parts.OWN_MESSAGE, "of": "pydantic-ai", "result": piece}
        for piece in pieces_of(packed(message))
    ]


@dataclasses.dataclass
class _Caller:
    """A run or a tool that is running the application's code."""

    steps: Steps
    name: str
    is_running: bool = True
    # Whether it has emitted an event or enqueued a message, which its stored result would lack.
    has_spoken: bool = False
    runs: Counter[str] = dataclasses.field(default_factory=Counter)
    # What those runs have added to its own run's usage, which that run's limits count.
    delegated: RunUsage = dataclasses.field(default_factory=RunUsage)
    # An output function's run. Before such a function was a step, the runs inside it were named for that.
    former: _Caller | None = None

    def name_for(self, subject: str) -> str:
        """That of the next run inside it."""
        if self.former:
            name = f"{self.former.name}/{subject}/{self.former.runs[subject] + 1}"
            if f"model-{_prefix_of(name)}1" in self.steps._stored_steps:
                return self.former.name_for(subject)
        self.runs[subject] += 1
        return f"{self.name}/{subject}/{self.runs[subject]}"


_caller: contextvars.ContextVar[_Caller | None] = contextvars.ContextVar("caller", default=None)


class Steps(AbstractCapability[Any]):
    """For one run, which `name` tells from the turn's others. It resumes the runs named `earlier`.

    The outermost has `tell`, which returns once the answer has the run's events so far, and then these parts.
    """

    def __init__(
        self,
        turn: Turn,
        name: str,
        earlier: Sequence[str] = (),
        outer: _Caller | None = None,
        tell: Tell | None = None,
    ) -> None:
        self._tell = tell
        self._turn, self._name, self._earlier, self._outer = turn, name, earlier, outer
        self._root: Steps = outer.steps._root if outer else self
        self._loop: asyncio.AbstractEventLoop = outer.steps._loop if outer else asyncio.get_running_loop()
        self.deps: Any = None
        self._usage: RunUsage | None = None
        self._log = StepLog(turn, lambda number: f"model-{_prefix_of(name)}{number}")
        self._stored_responses = self._log.texts()
        self._stored_steps = set(turn.steps)
        self._has_asked = False
        self._hook_calls = HookCalls(turn, _prefix_of(name))
        self._calls: Counter[str] = Counter()
        self._changes = Changes(turn, None)
        # Whether a validator or a hook may reject or rewrite a response.
        self.has_judges = False
        # Whether a replay would run a tool again.
        self.would_repeat_tools = False
        self.tools: Any = None
        self.output_tools: set[str] = set()
        # The ids of the calls of output functions, which the answer has in private parts.
        self.announced: list[str] = []
        # The responses that have passed the hooks of their requests.
        self.responses: list[ModelResponse] = []

    def get_ordering(self) -> CapabilityOrdering:
        """The application's hooks of a tool run inside its step, so a replay can't change their verdicts."""
        return CapabilityOrdering(position="outermost")

    def get_wrapper_model(self, model: Model) -> Model:
        return _SteppedModel(model, self)

    async def wrap_run(self, ctx: RunContext[Any], *, handler: Any) -> Any:
        capabilities: list[AbstractCapability[Any]] = []
        if ctx.root_capability:
            ctx.root_capability.apply(capabilities.append)
        judges = (it for it in capabilities if not isinstance(it, Steps) and _is_judge(it))
        self.has_judges = bool(getattr(ctx.agent, "_output_validators", None) or any(judges))
        self.deps, self._usage, self._changes = ctx.deps, ctx.usage, Changes(self._turn, ctx.deps)
        if prefixes := tuple(f"tool-{_prefix_of(it)}" for it in self._earlier):
            self._changes.restore(it for name, it in self._turn.steps.items() if name.startswith(prefixes))
        with self._calling(self._name):
            return await handler()

    async def wrap_model_request(self, ctx: RunContext[Any], *, request_context: Any, handler: Any) -> Any:
        # A run that resumes has asked nobody for the response that it begins with. A hook may answer here.
        self._has_asked = True
        if self._is_left:
            return await handler(request_context)
        try:
            response = await handler(request_context)
        except SkipModelRequest as skip:
            skip.response = await self._hook_calls.with_stored_ids(skip.response)
            raise
        return await self._hook_calls.with_stored_ids(response)

    async def before_node_run(self, ctx: RunContext[Any], *, node: Any) -> Any:
        # A run that resumes begins with the last one's response.
        if isinstance(node, CallToolsNode) and self._has_asked:
            self.responses.append(node.model_response)
        return node

    async def wrap_tool_execute(
        self, ctx: RunContext[Any], *, call: Any, tool_def: Any, args: Any, handler: Any
    ) -> Any:
        self.tools = ctx.tool_manager
        if self._is_left:
            return await handler(args)
        # A capability's own tool changes the run's state.
        value = await self._call(ctx, call, lambda: handler(args), must_repeat=bool(tool_def.capability_id))
        self.count(RunUsage(tool_calls=1))
        return value

    async def wrap_output_process(
        self, ctx: RunContext[Any], *, output_context: Any, output: Any, handler: Any
    ) -> Any:
        """An output function may have effects as a tool has. The output's validators run in its step."""
        call = output_context.tool_call
        if self._is_left or ctx.partial_output or not (call and output_context.has_function):
            return await handler(output)
        await self._announce(call, ctx.messages)
        try:
            return await self._call(ctx, call, lambda: handler(output), is_output=True)
        except _REFUSAL_ERRORS:
            if self._tell:
                await self._tell([_parts.unshown_call(call.tool_call_id, [])])
            raise

    async def _announce(self, call: ToolCallPart, messages: list[ModelMessage]) -> None:
        """Readers get no output before it is accepted, but a later model must hear of a cut call."""
        if self._tell:
            # A judge may yet refuse or redact what the model has written.
            arguments = "{}" if self.has_judges else call.args_as_json_str()
            parts = [_parts.tool_call(call.tool_call_id, call.tool_name, arguments)]
            last = next(it for it in reversed(messages) if isinstance(it, ModelResponse))
            if thoughts := [it for it in last.parts if isinstance(it, ThinkingPart) and not self.has_judges]:
                own = parts_of(dataclasses.replace(last, parts=[*thoughts, call]))
                parts += own if len(own) == 1 else []
            self.announced.append(call.tool_call_id)
            await self._tell([_parts.unshown_call(call.tool_call_id, parts)])

    async def _call(
        self,
        ctx: RunContext[Any],
        call: ToolCallPart,
        function: Callable[[], Awaitable[Any]],
        must_repeat: bool = False,
        is_output: bool = False,
    ) -> Any:
        """A 429 inside an output function postpones the turn, since that is often a further agent."""
        # Some models give a later call the same id.
        self._calls[id := call.tool_call_id] += 1
        name = f"tool-{_prefix_of(self._name)}{self._calls[id]}-{_parts.call_digest(id)}"
        live: list[Any] = []

        async def run() -> Json:
            # A stop must not find a call running that the answer lacks, or has without its reasoning.
            if self._tell:
                await self._tell([])
            changes = self._changes.watch()
            with self._calling(name, is_output) as caller:
                try:
                    live.append(await function())
                    outcome = _outcome_of(live[0])
                except _REFUSAL_ERRORS as error:
                    live.append(error)
                    refusal: Any = error if isinstance(error, ModelRetry | ToolFailed) else error.__cause__
                    outcome = {it: refusal.message for it, kind in _REFUSALS.items() if type(refusal) is kind}
                except (ApprovalRequired, CallDeferred) as question:
                    # The tool runs again after the reply, and opens then what can't be stored.
                    if not (asked := without_lost(changes())):
                        raise
                    live.append(question)
                    return asked | (_REPEATS if caller.has_spoken else _question_of(question))
                except Exception:
                    self._root.would_repeat_tools |= not is_output
                    raise
            changed = changes()
            if caller.delegated.requests:
                changed["usage"] = _USAGE.dump_python(caller.delegated, mode="json")
            if not outcome or caller.has_spoken or "lost" in changed or must_repeat:
                return changed | _REPEATS
            return changed | outcome

        self._restore_calls_of(ctx)
        stored = await self._turn.step(name, run)
        self._root.would_repeat_tools |= "repeats" in stored
        if not live and "repeats" not in stored:
            with contextlib.suppress(_values.Unstorable):
                refusals = [kind(stored[it]) for it, kind in _REFUSALS.items() if it in stored]
                refusals += [
                    kind(_values.decode(stored[it])) for it, kind in _QUESTIONS.items() if it in stored
                ]
                live += refusals or [_values.decode(stored["value"])]
                # The run's limits count it as they did.
                ctx.usage.incr(delegated := _USAGE.validate_python(stored.get("usage", {})))
                ctx.usage.tool_calls += not (refusals or is_output)
                self.count(delegated)
        if not live:
            with self._calling(name, is_output):
                live.append(await function())
        if isinstance(live[0], (*_REFUSAL_ERRORS, ApprovalRequired, CallDeferred)):
            raise live[0]
        return live[0]

    def count(self, usage: RunUsage) -> None:
        """Notes what has been added to the run's usage, for the callers that have given it theirs."""
        if self._outer and self._usage is self._outer.steps._usage:
            self._outer.delegated.incr(usage)
            self._outer.steps.count(usage)

    def _restore_calls_of(self, ctx: RunContext[Any]) -> None:
        """The stored calls of the latest response have ended before any that runs now."""
        response = next((it for it in reversed(ctx.messages) if isinstance(it, ModelResponse)), None)
        ends = tuple(_parts.call_digest(it.tool_call_id) for it in (response.tool_calls if response else []))
        prefix, latest = f"tool-{_prefix_of(self._name)}", max(self._calls.values())
        names = (it for it in self._stored_steps if it.startswith(prefix) and it.endswith(ends))
        due = (self._turn.steps[it] for it in names if int(it.split("-")[2]) <= latest)
        self._changes.restore(it for it in due if "repeats" not in it)

    @property
    def _is_left(self) -> bool:
        """Whether the run is in another thread, or has outlasted what began it. It is then only billed."""
        is_in_thread = asyncio.get_running_loop() is not self._loop
        return self._outer is not None and (is_in_thread or not self._outer.is_running)

    @contextlib.contextmanager
    def _calling(self, name: str, is_output: bool = False) -> Iterator[_Caller]:
        outside = _caller.set(caller := _Caller(self, name, former=_caller.get() if is_output else None))
        try:
            yield caller
        finally:
            caller.is_running = False
            _caller.reset(outside)

    def stored_response(self, parameters: Any) -> ModelResponse | None:
        self.output_tools.update(it.name for it in parameters.output_tools)
        return unpacked(self._stored_responses.pop(0)) if self._stored_responses else None

    def note(self, response: ModelResponse) -> None:
        """Takes one of the model's, stored or new."""
        self._hook_calls.models_own.update(it.tool_call_id for it in response.tool_calls)
        self.count(RunUsage(requests=1) + response.usage)

    def bill(self, response: ModelResponse) -> None:
        if (usage := response.usage).input_tokens or usage.output_tokens:
            amounts = {"input_tokens": usage.input_tokens, "output_tokens": usage.output_tokens}
            if asyncio.get_running_loop() is self._loop:
                self._turn.add_usage(**amounts)
            else:
                self._loop.call_soon_threadsafe(lambda: self._turn.add_usage(**amounts))

    async def store(self, response: ModelResponse) -> None:
        if not self._is_left:
            await self._log.append(packed(response))


class _SteppedModel(WrapperModel):
    def __init__(self, wrapped: Model, steps: Steps) -> None:
        super().__init__(wrapped)
        self._steps = steps

    async def request(
        self, messages: Any, model_settings: Any, model_request_parameters: Any
    ) -> ModelResponse:
        if (response := self._steps.stored_response(model_request_parameters)) is None:
            response = await self.wrapped.request(messages, model_settings, model_request_parameters)
            self._steps.bill(response)
            await self._steps.store(response)
        self._steps.note(response)
        return response

    @contextlib.asynccontextmanager
    async def request_stream(
        self, messages: Any, model_settings: Any, model_request_parameters: Any, run_context: Any = None
    ) -> AsyncIterator[Any]:
        parameters = model_request_parameters
        if (stored := self._steps.stored_response(parameters)) is not None:
            yield Replayed(stored, model_request_parameters=parameters, replay_events=True)
            self._steps.note(stored)
            return
        async with self.wrapped.request_stream(messages, model_settings, parameters, run_context) as stream:
            try:
                yield stream
            finally:
                self._steps.bill(response := stream.get())
        await self._steps.store(response)
        self._steps.note(response)


def _prefix_of(name: str) -> str:
    return f"{digest(name)[:16]}-"


def _outcome_of(value: Any) -> Json:
    """Empty if the value can't be stored."""
    with contextlib.suppress(_values.Unstorable):
        if len(json.dumps(outcome := {"value": _values.encode(value)})) <= _MAX_BYTES:
            return outcome
    return {}


def _question_of(error: ApprovalRequired | CallDeferred) -> Json:
    outcome = _outcome_of(error.metadata)
    stored = {it: outcome["value"] for it, kind in _QUESTIONS.items() if outcome and type(error) is kind}
    return stored or _REPEATS


def _is_judge(capability: AbstractCapability[Any]) -> bool:
    """Pydantic AI's own capabilities only observe, unless they look at responses."""
    if isinstance(capability, Hooks) and any(map(capability._get, _JUDGING_HOOKS)):
        return True
    methods = (getattr(type(capability), it) for it in _JUDGING_HOOKS)
    return capability._has_after_model_request or any(
        it.__module__.partition(".")[0] != "pydantic_ai" for it in methods
    )


def _subject_of(agent: Agent[Any, Any], prompt: Any, options: Json, outer_deps: Any) -> str:
    """A run with another prompt, instructions, history or dependencies than the stored one is another run."""
    instructions = [it.instruction for it in agent._instructions], agent._system_prompts
    history = [
        getattr(it, "content", None)
        for message in options.get("message_history") or []
        for it in message.parts
    ]
    deps = None if options.get("deps") is outer_deps else options.get("deps")
    given = _values.data_in([instructions, options.get("instructions"), deps])
    return digest(json.dumps([as_json(prompt), _values.data_in(history), given]))


def _wrap_iter(original: Any) -> Any:
    @functools.wraps(original)
    def iter(self: Agent[Any, Any], user_prompt: Any = None, **options: Any) -> Any:
        caller, given = _caller.get(), options.get("capabilities") or []
        if caller and caller.is_running and not any(isinstance(it, Steps) for it in given):
            name = caller.name_for(_subject_of(self, user_prompt, options, caller.steps.deps))
            options["capabilities"] = [*given, Steps(caller.steps._turn, name, outer=caller)]
        return original(self, user_prompt, **options)

    return iter


def _wrap_speech(original: Any) -> Any:
    @functools.wraps(original)
    def speak(*arguments: Any, **options: Any) -> Any:
        if caller := _caller.get():
            caller.has_spoken = True
        return original(*arguments, **options)

    return speak


Agent.iter = _wrap_iter(Agent.iter)  # type: ignore[method-assign]
RunContext.emit = _wrap_speech(RunContext.emit)  # type: ignore[method-assign]
RunContext.enqueue = _wrap_speech(RunContext.enqueue)  # type: ignore[method-assign]
