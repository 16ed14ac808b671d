"""Gives a model the images and files in a message or a tool's result, whichever framework has written them.

Content is a list of items in the form of AG-UI, LangChain or OpenAI's APIs. Any other value is text.
"""

from __future__ import annotations

import json
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from ..turns import Fail, Part, TurnState
from ._model_errors import causes_of, status_of
from ._parts import as_text, for_model, with_cut_calls

# The field of LangChain's blocks for each type of AG-UI's `source`.
_LANGCHAIN_FIELDS = {"data": "base64", "url": "url", "file": "file_id"}


@dataclass(frozen=True)
class _Media:
    # One of AG-UI's types: image, audio, video or document.
    kind: str
    # AG-UI's `source`, whose type is `data`, `url` or `file`.
    source: dict[str, Any]
    filename: str | None = None

    @property
    def url(self) -> str:
        value, is_inline = self.source["value"], self.source["type"] == "data"
        return f"data:{self.source['mimeType']};base64,{value}" if is_inline else str(value)

    @property
    def note(self) -> str:
        """What a model is told in its place."""
        link = f" {self.url}" if self.source["type"] == "url" and not self.url.startswith("data:") else ""
        return f"[The {self.kind}{link} is left out.]"


def of_earlier_turn(
    turn: TurnState, may_have_run: Callable[[str], bool] | None = None
) -> tuple[Any, list[Part]]:
    """Its message and its parts for a model. A failed turn's images are left out, as they may be why."""
    content, parts = turn["content"], for_model(with_cut_calls(turn, may_have_run))
    if turn["status"] != "failed":
        return content, parts
    parts = [it | {"result": without_media(it["result"])} if "result" in it else it for it in parts]
    return without_media(content), parts


def may_be_mask(edited: str, original: str) -> bool:
    """A mask leaves a text about as long as it was, and a template with a document does not."""
    return len(edited) <= 2 * len(original) + 200


def for_ag_ui(value: Any) -> Any:
    if (items := _parse(value)) is None:
        return as_text(value)
    return [_ag_ui_item(item, parsed) for item, parsed in items]


def for_openai(value: Any, is_current: bool = False) -> Any:
    """The SDK has no input for audio or video. That fails the current turn, and no later one."""
    if (items := _parse(value)) is None:
        return as_text(value)
    return [_openai_item(item, parsed, is_current) for item, parsed in items]


def for_langchain(value: Any) -> Any:
    if (items := _parse(value)) is None:
        return as_text(value)
    return [{"type": "text", "text": it} if isinstance(it, str) else _langchain_block(it) for _, it in items]


def has_media(value: Any) -> bool:
    return any(isinstance(parsed, _Media) for _, parsed in _parse(value) or [])


def is_refusal(error: BaseException) -> bool:
    """Whether it has a status with which a provider refuses a request's content."""
    return any(status_of(it) in (400, 404, 413, 415, 422) for it in causes_of(error))


def without_media(value: Any) -> Any:
    """Gives the value itself if it has none, and otherwise text."""
    items = [parsed for _, parsed in _parse(value) or []]
    if all(isinstance(it, str) for it in items):
        return value
    return "\n".join(it if isinstance(it, str) else it.note for it in items)


def _parse(value: Any) -> list[tuple[Any, str | _Media]] | None:
    """Beside an image or a file, an item of no known form is text."""
    if not isinstance(value, list | dict):
        return None
    given = json.loads(as_text(value if isinstance(value, list) else [value]))
    known = [*map(_parse_item, given)]
    is_text = isinstance(value, list) and known and None not in known
    if not (is_text or any(isinstance(it, _Media) for it in known)):
        return None
    return [(item, as_text(item) if it is None else it) for item, it in zip(given, known, strict=True)]


def _parse_item(item: Any) -> str | _Media | None:
    match item:
        case {"type": "file", "file": dict(file)}:
            return _parse_item(file | {"type": "input_file"})
        case {"type": "input_audio", "input_audio": {"data": str(data), "format": "mp3" | "wav" as form}}:
            mime = "audio/mpeg" if form == "mp3" else "audio/wav"
            return _Media("audio", {"type": "data", "value": data, "mimeType": mime})
        case {"type": "text" | "input_text", "text": str(text)}:
            return text
        case {"type": "image" | "audio" | "video" | "document" as kind, "source": source}:
            metadata = item.get("metadata")
            filename = metadata.get("filename") if isinstance(metadata, dict) else None
            match source:
                case {"type": "data" | "url" | "file" as place, "value": str(value)}:
                    given = {"mimeType": source.get("mime_type")} | source
                    more = {
                        name: given[name]
                        for name in ("mimeType", "provider")
                        if isinstance(given.get(name), str)
                    }
                    if place != "data" or "mimeType" in more:
                        return _Media(kind, {"type": place, "value": value, **more}, filename)
        case {"type": "image" | "audio" | "video" | "file" as kind}:
            for place, field in _LANGCHAIN_FIELDS.items():
                if field in item:
                    source = {"type": place, "value": item[field], "mimeType": item.get("mime_type")}
                    kind = "document" if kind == "file" else kind
                    return _parse_item({"type": kind, "source": source, "metadata": item.get("extras")})
        case {"type": "binary", "mimeType": str(mime)}:
            kind = it if (it := mime.partition("/")[0]) in ("image", "audio", "video") else "document"
            for field, place in {"data": "data", "url": "url", "id": "file"}.items():
                if isinstance(item.get(field), str):
                    source = {"type": place, "value": item[field], "mimeType": mime}
                    return _Media(kind, source, item.get("filename"))
        case {"type": "input_image", "image_url": str(url)} | {
            "type": "image_url",
            "image_url": {"url": str(url)},
        }:
            return _Media("image", _source_at(url))
        case {"type": "input_file", "file_data": str(url)} if url.startswith("data:"):
            return _Media("document", _source_at(url), item.get("filename"))
        case {"type": "input_file", "file_data": str(data)}:
            source = {"type": "data", "value": data, "mimeType": "application/octet-stream"}
            return _Media("document", source, item.get("filename"))
        case {"type": "input_file", "file_url": str(url)}:
            return _Media("document", _source_at(url), item.get("filename"))
        case {"type": "input_image" | "input_file" as kind, "file_id": str(id)}:
            return _Media("image" if kind == "input_image" else "document", {"type": "file", "value": id})
    return None


def _source_at(url: str) -> dict[str, Any]:
    head, is_base64, data = url.partition(";base64,")
    if is_base64 and head.startswith("data:"):
        return {"type": "data", "value": data, "mimeType": head.removeprefix("data:")}
    return {"type": "url", "value": url}


def _ag_ui_item(item: Any, parsed: str | _Media) -> dict[str, Any]:
    """Other fields than AG-UI's own are left out, since a wrong one would fail every later turn too."""
    if isinstance(parsed, _Media):
        made: dict[str, Any] = {"type": parsed.kind, "source": parsed.source}
        made |= {"metadata": {"filename": parsed.filename}} if parsed.filename else {}
    else:
        made = {"type": "text", "text": parsed}
    for name, kind in (("id", str), ("metadata", dict)):
        if isinstance(item, dict) and isinstance(item.get(name), kind):
            made[name] = item[name]
    return made


def _langchain_block(media: _Media) -> dict[str, Any]:
    block: dict[str, Any] = {"type": "file" if media.kind == "document" else media.kind}
    block[_LANGCHAIN_FIELDS[media.source["type"]]] = media.source["value"]
    block |= {"mime_type": media.source["mimeType"]} if "mimeType" in media.source else {}
    return block | ({"extras": {"filename": media.filename}} if media.filename else {})


def _openai_item(item: Any, parsed: str | _Media, is_current: bool) -> dict[str, Any]:
    if isinstance(parsed, str):
        return {"type": "input_text", "text": parsed}
    if item["type"] in ("input_image", "input_file"):
        return dict(item)
    place = parsed.source["type"]
    if parsed.kind == "image":
        return {
            "type": "input_image",
            "file_id" if place == "file" else "image_url": parsed.url,
            "detail": "auto",
        }
    if parsed.kind == "document" and place == "data":
        return {"type": "input_file", "file_data": parsed.url, "filename": parsed.filename or "document"}
    if parsed.kind == "document":
        return {"type": "input_file", "file_id" if place == "file" else "file_url": parsed.url}
    if is_current:
        raise Fail(f"this agent takes no {parsed.kind}", code="unsupported_content")
    return {"type": "input_text", "text": parsed.note}
