"""Runnel's frames as dictionaries, by the two .proto files and nothing else.

A field that is absent on the wire is absent from the dictionary. Both `string` and `bytes` decode to bytes.
"""

import re
import zlib
from pathlib import Path

MAGIC = b"RUNNELC\x02"
NEVER = 2**64 - 1
MESSAGE_OVERHEAD = 64

_FIXED = {"fixed32": (5, 4), "fixed64": (1, 8)}
_FOLDER = Path(__file__).resolve().parents[3] / "crates/proto/proto"
_SOURCE = re.sub(r"//.*", "", "".join(path.read_text() for path in sorted(_FOLDER.glob("*.proto"))))


def _messages():
    """Each message's fields as (number, name, type, repeated). Maps are left out, and so skipped on the wire."""
    found, around = {}, []
    for token in re.finditer(r"(\w+) (\w+) \{|\}|(repeated )?(\w+) (\w+) = (\d+);", _SOURCE):
        block, name, many, kind, field, number = token.groups()
        if block:
            # A oneof's fields are its message's. Those of a nested message are its own.
            around.append(found.setdefault(name, []) if block == "message" else around[-1] if block == "oneof" else [])
        elif field:
            assert all(int(number) != other[0] for other in around[-1]), f"{field} has another field's number"
            around[-1].append((int(number), field, kind, bool(many)))
        else:
            around.pop()
    return found


_MESSAGES = _messages()
_BY_NUMBER = {name: {field[0]: field for field in fields} for name, fields in _MESSAGES.items()}
_BY_NAME = {name: {field[1]: field for field in fields} for name, fields in _MESSAGES.items()}


def _enum(name):
    body = _SOURCE.split(f"enum {name}")[1].split("}")[0]
    return {int(number): value for value, number in re.findall(r"(\w+) = (\d+);", body)}


CODES, VERDICTS = _enum("Code"), _enum("Verdict")


def _put(out, value):
    while value > 127:
        out.append(value & 127 | 128)
        value >>= 7
    out.append(value)


def _get(data, at):
    value = shift = 0
    while True:
        byte = data[at]
        at += 1
        value |= (byte & 127) << shift
        if byte < 128:
            return value, at
        shift += 7


def encode(message, values):
    out = bytearray()
    for name, given in values.items():
        number, _, kind, many = _BY_NAME[message][name]
        for value in given if many else (given,):
            if kind in _FIXED:
                _put(out, number << 3 | _FIXED[kind][0])
                out += value.to_bytes(_FIXED[kind][1], "little")
            elif isinstance(value, int):
                _put(out, number << 3)
                _put(out, value)
            else:
                if kind in _MESSAGES:
                    value = encode(kind, value)
                elif isinstance(value, str):
                    value = value.encode()
                _put(out, number << 3 | 2)
                _put(out, len(value))
                out += value
    return out


def decode(message, data):
    fields, values, at = _BY_NUMBER[message], {}, 0
    while at < len(data):
        tag, at = _get(data, at)
        if tag & 7 == 0:
            value, at = _get(data, at)
        else:
            size, at = _get(data, at) if tag & 7 == 2 else (8 if tag & 7 == 1 else 4, at)
            value, at = data[at : at + size], at + size
        if tag >> 3 not in fields:
            continue
        _, name, kind, many = fields[tag >> 3]
        if kind in _MESSAGES:
            value = decode(kind, value)
        elif kind in _FIXED:
            value = int.from_bytes(value, "little")
        elif many and kind == "uint32" and tag & 7 == 2:
            inner = 0
            while inner < len(value):
                item, inner = _get(value, inner)
                values.setdefault(name, []).append(item)
            continue
        if many:
            values.setdefault(name, []).append(value)
        else:
            values[name] = value
    return values


def frame(requests):
    body = encode("ClientFrame", {"requests": requests})
    return len(body).to_bytes(4, "big") + body


def channel_hash(topic, channel):
    name = channel if isinstance(channel, bytes) else channel.encode()
    return zlib.crc32(topic.encode() + b"\0" + name) * 0x9E3779B1 % 2**32


def position(values):
    return (values.get("life", 0), values.get("seq", 0)) if values else (0, 0)


def from_position(pair):
    return {"life": pair[0], "seq": pair[1]}


def cost(message):
    headers = sum(len(h.get("name", b"")) + len(h.get("value", b"")) for h in message.get("headers", ()))
    return len(message.get("body", b"")) + headers + MESSAGE_OVERHEAD
