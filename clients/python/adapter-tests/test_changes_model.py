"""Random steps change a context, which is replayed after each. It must stay like one that never was."""

from __future__ import annotations

import dataclasses
import json
import random
import uuid
from collections import deque
from typing import Any

import pytest

from runnel.adapters import _objects
from runnel.adapters._changes import Changes
from runnel.turns import Turn


@dataclasses.dataclass(eq=False)
class Record:
    a: Any = 0
    b: Any = 0


class Plain:
    def __init__(self) -> None:
        self.a, self.b = 0, []


def new_context() -> Any:
    first = Record([Record(), {"k": 1}], {"x": Record()})
    return Record({"first": first, "again": first.b, "queue": deque([1])}, {"g": Plain(), "l": [Record()]})


def objects_in(value: Any) -> list[Any]:
    return [*{id(it): it for _, it in _objects.places(value)}.values()]


def shape(context: Any) -> Any:
    """All data, and which places have the same object."""
    numbers = {id(it): number for number, it in enumerate(objects_in(context))}

    def of(value: Any) -> Any:
        if isinstance(value, tuple):
            return [*map(of, value)]
        return ("object", numbers[id(value)]) if id(value) in numbers else value

    return [
        (type(it), [(key, of(child)) for key, child in _objects.children_of(it).items()])
        for it in objects_in(context)
    ]


def change(context: Any, draw: random.Random) -> None:
    """Makes no cycle, since that can't be stored."""
    owner = draw.choice(objects_in(context))
    movable = [it for it in objects_in(context) if not any(each is owner for each in objects_in(it))]
    old = draw.choice(movable or [0])
    value = draw.choice([draw.randrange(9), Record(), [], {}, old, old, Record(old), [old, old], (1, old)])
    if isinstance(owner, list | deque):
        if owner and draw.random() < 0.4:
            del owner[draw.randrange(len(owner))]
        else:
            owner.insert(draw.randint(0, len(owner)), value)
    elif not isinstance(owner, dict):
        setattr(owner, draw.choice("ab"), value)
    elif draw.random() < 0.2:
        owner.pop(draw.choice([*owner, None]), None)
    elif owner and draw.random() < 0.3:
        key = draw.choice([*owner])
        owner[key] = owner.pop(key)
    else:
        owner[draw.choice([*owner, draw.random()])] = value


def replay_after_each_step(seed: int) -> None:
    alone, turn = new_context(), Turn("c", "1", "", {}, [], 1, "")
    draws = random.Random(seed), random.Random(seed)
    for step in range(9):
        changes = Changes(turn, context := new_context())
        changes.restore(turn.steps.values())
        assert shape(context) == shape(alone), step
        end = changes.watch()
        for each, draw in zip((alone, context), draws, strict=True):
            for _ in range(draw.randint(1, 3)):
                change(each, draw)
        turn.steps[uuid.uuid4().hex] = json.loads(json.dumps(end()))


@pytest.mark.parametrize("seed", range(300))
def test_a_replayed_context_has_the_same_data_and_the_same_objects_twice(seed: int) -> None:
    replay_after_each_step(seed)
