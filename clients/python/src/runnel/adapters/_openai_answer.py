"""Makes the parts of an answer of the OpenAI Agents SDK's events.

An answer can only grow, so whatever an output guardrail may yet reject is held back until that has passed.
"""

from __future__ import annotations

import json
from collections.abc import Iterator
from typing import Any

from agents import Agent, RunConfig, StreamEvent
from agents.run_internal.blocked_output import OUTPUT_GUARDRAIL_BLOCKED_TOOL_OUTPUT

from ..turns import Part
from . import _content, _parts
from ._json import as_json
from ._messages import Messages
from ._openai_history import Json, is_more_than_its_parts, text_of
from ._openai_responses import dump
from ._openai_steps import Steps

_TEXT_DELTAS = ("response.output_text.delta", "response.refusal.delta")
_REASONING_DELTAS = ("response.reasoning_summary_text.delta", "response.reasoning_text.delta")
# The fields in which the hosted tools say what they were asked.
_HOSTED_ARGUMENTS = ("action", "arguments", "code", "queries", "revised_prompt")


class Answer:
    def __init__(self, agent: Agent[Any], config: RunConfig, steps: Steps, messages: Messages) -> None:
        self._agent, self._config, self._steps, self._messages = agent, config, steps, messages
        # Chat Completions gives all items one id, so it takes this count to tell them apart.
        self._responses = 0
        self._reasoning: object = None
        # What the response in progress has streamed: its types of text, and its hosted calls' ids.
        self._streamed: set[str] = set()
        self._held_events: list[Any] = []
        self._held_results: list[Part] = []
        self._open_calls: list[str] = []
        self._tool_names: dict[str, str] = {}
        self._ends_with_call = False

    def take(self, event: StreamEvent) -> Iterator[Part]:
        is_judged = bool(self._agent.output_guardrails or self._config.output_guardrails)
        if event.type == "agent_updated_stream_event":
            # A run that resumes names its agent again.
            if event.new_agent is not self._agent:
                yield from self.release()
            self._agent = event.new_agent
        elif event.type == "raw_response_event":
            if self._held_results or (self._held_events and _is_last(self._held_events[-1])):
                # The run has gone on, so that was not its output.
                yield from self.release()
            self._held_events.append(event.data)
            if not is_judged or (_is_last(event.data) and self._has_next_response_calls()):
                yield from self.release()
            else:
                yield from self._hosted_calls_in(event.data)
        elif (item := as_json(event.item.raw_item)).get("type") == "function_call":
            self._open_calls.append(item["call_id"])
            self._tool_names[item["call_id"]] = item["name"]
            yield from self._messages.add(_parts.tool_call(item["call_id"], item["name"], item["arguments"]))
        elif item.get("type") == "function_call_output" and item["call_id"] in self._open_calls:
            # A result comes when its tool has ended, and again with the others.
            self._open_calls.remove(item["call_id"])
            self._held_results.append(_parts.tool_result(item["call_id"], item["output"]))
            if not is_judged or self._agent.tool_use_behavior == "run_llm_again":
                yield from self.release()

    def _has_next_response_calls(self) -> bool:
        return _has_calls(self._steps.response(self._responses + 1)[1]["output"])

    def _hosted_calls_in(self, held: Any) -> Iterator[Part]:
        """They have had their effects, whatever becomes of the text. An image is the output itself."""
        items = [dump(held.item)] if held.type == "response.output_item.done" else []
        for item in self._steps.response(self._responses + 1)[1]["output"] if _is_last(held) else items:
            if item["type"] != "image_generation_call":
                yield from self._hosted(item)

    def release(self) -> Iterator[Part]:
        results, events = self._held_results, self._held_events
        self._held_results, self._held_events = [], []
        for result in results:
            yield from self._messages.add(result)
        for event in events:
            yield from self._take_raw(event)

    def pause(self) -> Iterator[Part]:
        """The run waits for an approval. A result beside that call may still become its output."""
        kept = [it for it in self._held_results if self._may_be_output(it)]
        self._held_results = [it for it in self._held_results if it not in kept]
        yield from self.release()
        self._held_results = kept

    def _may_be_output(self, result: Part) -> bool:
        if not isinstance(behavior := self._agent.tool_use_behavior, dict):
            return True
        # A listed name may have its namespace in front.
        name = f".{self._tool_names[result['id']]}"
        return any(f".{it}".endswith(name) for it in behavior.get("stop_at_tool_names", []))

    def finish(self, output: Any) -> Iterator[Part]:
        """Gives the run's output, if that has come from a tool or a guardrail has changed it."""
        if self._steps.is_output_edited and self._held_events:
            text = json.dumps(as_json(output), ensure_ascii=False, separators=(",", ":"))
            yield from self._messages.add({"type": "text", "text": text}, "output")
            yield from self._messages.end_all()
            return
        yield from self.release()
        if not self._ends_with_call:
            return
        if content := self._steps.media_of(output):
            yield from self._messages.add(_parts.media(_content.for_ag_ui(content)))
            return
        text = output if isinstance(output, str) else _parts.as_text(as_json(output))
        yield from self._messages.add({"type": "text", "text": text, _parts.FROM_TOOL: True}, "output")
        yield from self._messages.end_all()

    def fail(self) -> Iterator[Part]:
        """Gives each call that has begun a result, so that neither readers nor a later model miss it."""
        for result in self._held_results:
            withheld = (
                {"result": OUTPUT_GUARDRAIL_BLOCKED_TOOL_OUTPUT} if self._steps.is_output_in_doubt else {}
            )
            yield from self._messages.add(result | withheld)
        for id in self._open_calls:
            if self._steps.has_begun(id):
                yield from self._messages.add(_parts.tool_result(id, _parts.CUT_SHORT))
        # A replay may fail before it has come to the last calls of an earlier attempt.
        for call in self._steps.calls_made_after(self._responses):
            yield from self._messages.add(_parts.tool_call(call["call_id"], call["name"], call["arguments"]))
            yield from self._messages.add(_parts.tool_result(call["call_id"], _parts.CUT_SHORT))

    def _take_raw(self, event: Any) -> Iterator[Part]:
        id = getattr(event, "item_id", None)
        if event.type in _TEXT_DELTAS:
            self._streamed.add("message")
            yield from self._write_text(event.delta, id)
        elif event.type in _REASONING_DELTAS:
            self._streamed.add("reasoning")
            yield from self._write_reasoning(
                event.delta, (id, event.type, getattr(event, "summary_index", None))
            )
        elif event.type == "response.output_item.done":
            yield from self._messages.end(self._reasoning)
            yield from self._messages.end((self._responses, getattr(event.item, "id", None)))
            yield from self._hosted(dump(event.item))
        elif _is_last(event):
            yield from self._end_response()

    def _write_text(self, text: str, id: object) -> Iterator[Part]:
        yield from self._messages.end(self._reasoning)
        yield from self._messages.add({"type": "text", "text": text}, (self._responses, id))

    def _write_reasoning(self, text: str, place: object) -> Iterator[Part]:
        if (piece := (self._responses, place)) != self._reasoning:
            yield from self._messages.end(self._reasoning)
        self._reasoning = piece
        yield from self._messages.add(_parts.reasoning(text), piece)

    def _end_response(self) -> Iterator[Part]:
        step, response = self._steps.response(self._responses + 1)
        # A stored response has had no deltas, and nor has one from a provider that does not stream.
        for index, item in enumerate(response["output"]):
            if item["type"] in self._streamed:
                continue
            if item["type"] == "message":
                yield from self._write_text(text_of(item), index)
            elif item["type"] == "reasoning":
                for number, piece in enumerate((item.get("summary") or []) + (item.get("content") or [])):
                    yield from self._write_reasoning(piece["text"], (index, number))
            yield from self._messages.end_all()
            yield from self._hosted(item)
        yield from self._messages.end_all()
        if is_more_than_its_parts(response):
            yield {"type": _parts.OWN_MESSAGE, "result_step": step}
        self._responses += 1
        self._streamed.clear()
        self._ends_with_call = _has_calls(response["output"])

    def _hosted(self, item: Json) -> Iterator[Part]:
        """The parts of a call that the provider has made itself."""
        kind, id = item["type"], item.get("id") or item.get("call_id") or ""
        if kind == "function_call" or not kind.endswith("_call") or id in self._streamed:
            return
        self._streamed.add(id)
        arguments = {name: item[name] for name in _HOSTED_ARGUMENTS if item.get(name) is not None}
        call = _parts.tool_call(id, item.get("name") or kind.removesuffix("_call"), _parts.as_text(arguments))
        item = dict(item)
        image = item.pop("result", None) if kind == "image_generation_call" else None
        for part in (call, _parts.tool_result(id, item)):
            yield from self._messages.add(part | {_parts.HOSTED: True})
        if image:
            source = {
                "type": "data",
                "value": image,
                "mimeType": f"image/{item.get('output_format') or 'png'}",
            }
            yield from self._messages.add(_parts.media([{"type": "image", "source": source}]))


def _is_last(event: Any) -> bool:
    return bool(event.type == "response.completed")


def _has_calls(output: list[Json]) -> bool:
    return any(it["type"] == "function_call" for it in output)
