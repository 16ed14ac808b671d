"""What a step has changed in a context comes back in another attempt's context."""

from __future__ import annotations

import dataclasses
import datetime
import decimal
import enum
import functools
import json
import threading
import uuid
import zoneinfo
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable
from typing import Any, NamedTuple

import agents
import pydantic_ai
import pytest
from pydantic import BaseModel, PrivateAttr, SecretStr

from runnel.adapters import _values
from runnel.adapters._changes import Changes
from runnel.adapters._records import digest
from runnel.turns import Turn


class Colour(enum.Enum):
    RED = 1


class Point(NamedTuple):
    x: float


class Bill(BaseModel, extra="allow"):
    total: decimal.Decimal = decimal.Decimal(0)
    _owed: int = PrivateAttr(0)


class Plain:
    def __init__(self) -> None:
        self.items: list[Any] = []

    def __eq__(self, other: object) -> bool:
        return type(other) is Plain and vars(self) == vars(other)


class Connection:
    def __init__(self) -> None:
        self.lock, self.requests = threading.Lock(), 0


@dataclasses.dataclass(slots=True)
class Context:
    value: Any = 1
    bill: Bill = dataclasses.field(default_factory=Bill)
    plain: Plain = dataclasses.field(default_factory=Plain)
    counts: defaultdict[str, int] = dataclasses.field(default_factory=lambda: defaultdict(int))
    connection: Connection = dataclasses.field(default_factory=Connection, compare=False)
    queue: deque[Any] = dataclasses.field(default_factory=deque)


def changes_of(context: Any) -> Changes:
    return Changes(Turn("c", "1", "", {}, [], 1, ""), context)


def stored(changes: Changes, change: Callable[[], object]) -> Any:
    end = changes.watch()
    change()
    changes._turn.steps[uuid.uuid4().hex] = result = json.loads(json.dumps(end(), allow_nan=False))
    return result


@pytest.mark.parametrize(
    "value",
    [
        *(True, 1.0, float("inf"), 2**70, b"\xff", "\ud83d", (1, [2]), {3}, {(1, 2): None}, Colour.RED),
        *(Point(1), datetime.datetime.now(datetime.timezone.utc), uuid.uuid4(), Bill(note="x"), Plain()),
        *(deque([1], 3), Counter("aab"), OrderedDict(a=1)),
    ],
    ids=lambda it: type(it).__name__,
)
def test_a_value_comes_back_equal(value: Any) -> None:
    first, second = Context(), Context()
    changes_of(second).restore([stored(changes_of(first), lambda: setattr(first, "value", value))])
    assert second == first and type(second.value) is type(value)


def test_changes_inside_objects_come_back_in_their_order() -> None:
    def change() -> None:
        first.bill._owed += 15
        first.bill.total += decimal.Decimal("0.10")
        first.plain.items.append(len(first.plain.items))
        first.counts["calls"] += 1
        first.connection.requests += 1
        first.queue.append(1)

    first, second = Context(), Context()
    changes, replay, items = changes_of(first), changes_of(second), second.plain.items
    earlier, later = stored(changes, change), stored(changes, change)
    for result in (later, earlier, later):
        replay.restore([result])
    assert second == first and items == [0, 1] and second.connection.requests == 0


def test_an_object_that_turns_share_is_not_set_back() -> None:
    ledger: list[str] = []
    result = stored(changes_of({"ledger": ledger}), lambda: ledger.append("mine"))
    ledger.append("another turn's")
    changes_of({"ledger": ledger}).restore([result])
    assert ledger == ["mine", "another turn's"]


def test_another_server_s_shared_object_is_not_set_back() -> None:
    first, second = {"ledger": ["old"], "stock": 100}, {"ledger": ["another turn's"], "stock": 40}
    result = stored(changes_of(first), lambda: first.update(ledger=["old", "mine"], stock=99))
    changes_of(second).restore([result])
    assert second == {"ledger": ["another turn's"], "stock": 40}


def test_a_change_that_would_not_come_back_is_refused() -> None:
    context = Context()
    result = stored(changes_of(context), lambda: context.queue.append(threading.Lock()))
    with pytest.raises(_values.Unstorable, match="queue has changed"):
        changes_of(Context()).restore([result])


def test_a_shared_object_s_change_that_cannot_be_stored_fails_nothing_in_its_process() -> None:
    locks: dict[str, Any] = {}
    result = stored(changes_of({"locks": locks}), lambda: locks.update(ada=threading.Lock()))
    changes_of({"locks": locks}).restore([result])
    with pytest.raises(_values.Unstorable, match=r"locks\.ada has changed"):
        changes_of({"locks": {}}).restore([result])


def test_agents_secrets_and_cycles_are_not_stored() -> None:
    context: dict[str, Any] = {"agents": [agents.Agent("one"), pydantic_ai.Agent()], "cycle": [], "deep": {}}
    context["cycle"].append(context)
    for _ in range(2000):
        context["deep"] = {"next": context["deep"]}
    assert (
        stored(changes_of(context), lambda: [vars(it).update(cache=object()) for it in context["agents"]])
        == {}
    )
    assert "hunter2" not in str(stored(changes_of(context), lambda: context.update(key=SecretStr("hunter2"))))


def test_a_time_keeps_its_zone() -> None:
    time = datetime.datetime(2027, 10, 31, 2, 30, fold=1, tzinfo=zoneinfo.ZoneInfo("Europe/Paris"))
    assert repr(_values.decode(_values.encode(time))) == repr(time)


def test_a_cached_property_is_no_change() -> None:
    class Lazy:
        @functools.cached_property
        def connection(self) -> Connection:
            return Connection()

    context = Lazy()
    assert stored(changes_of(context), lambda: context.connection) == {}


def test_a_value_that_is_too_deep_for_a_step_is_not_stored() -> None:
    with pytest.raises(_values.Unstorable):
        _values.encode(functools.reduce(lambda inner, _: {"next": inner}, range(70), {}))


@pytest.mark.parametrize("links", [list, lambda them: dict(enumerate(them))], ids=["lists", "dicts"])
def test_objects_that_refer_to_each_other_are_not_read_by_every_path(links: Any) -> None:
    def context() -> dict[str, Any]:
        made = [Context() for _ in range(30)]
        for it in made:
            it.value = links(made)
        return {"first": made[0], "notes": []}

    first, second = context(), context()
    changes_of(second).restore([stored(changes_of(first), lambda: first["notes"].append(1))])
    assert second["notes"] == [1]


def test_a_change_comes_back_beside_a_reference_to_its_owner() -> None:
    first, second = Context(), Context()
    first.value, second.value = Context(first), Context(second)
    changes_of(second).restore([stored(changes_of(first), lambda: first.plain.items.append(1))])
    assert second.plain.items == [1]


def test_a_list_that_a_step_has_replaced_is_left_as_it_was() -> None:
    defaults = ["card"]
    first, second = {"ways": defaults}, {"ways": defaults}
    changes_of(second).restore([stored(changes_of(first), lambda: first.update(ways=["cash"]))])
    assert (second, defaults) == ({"ways": ["cash"]}, ["card"])


def test_a_shared_object_s_large_change_hides_no_other() -> None:
    cache: dict[int, str] = {}

    def change() -> None:
        cache.update(dict.fromkeys(range(300), 1000 * "x"))
        first["card"] = "new"

    first, second = {"cache": cache, "card": "old"}, {"cache": cache, "card": "old"}
    changes_of(second).restore([stored(changes_of(first), change)])
    assert second["card"] == "new"


def test_a_shared_object_that_a_step_has_edited_and_dropped_is_dropped() -> None:
    def check_out() -> None:
        cart["paid"], first["cart"] = True, None

    cart: dict[str, bool] = {}
    first, second = dict[str, Any](cart=cart), {"cart": cart}
    changes_of(second).restore([stored(changes_of(first), check_out)])
    assert (second, cart) == ({"cart": None}, {"paid": True})


@pytest.mark.parametrize("member", [None, "documents"])
def test_many_changes_that_are_too_large_together_are_refused(member: str | None) -> None:
    first: dict[Any, Any] = {"documents": {}}
    found = dict.fromkeys(range(3000), 100 * "x")
    result = stored(changes_of(first), lambda: first.get(member, first).update(found))
    assert len(json.dumps(result)) < 256 << 10
    with pytest.raises(_values.Unstorable, match="too large to be stored"):
        changes_of({"documents": {}}).restore([result])


@pytest.mark.parametrize("totals", [[3, 1, 2], [2], [2, 1]])
def test_an_object_that_has_moved_in_its_list_stays_one(totals: list[int]) -> None:
    first, second = ({"all": [{"total": it} for it in each]} for each in ([1, 2], totals))
    changes_of(second).restore([stored(changes_of(first), lambda: first.update(chosen=first["all"][1]))])
    assert second["chosen"] is second["all"][totals.index(2)]


def test_a_change_that_an_earlier_build_has_stored_comes_back() -> None:
    before = digest(json.dumps(["dict", ["city", "Oslo"]]))
    change = {"path": ["address"], "before": before, "rebinds": True, "value": ["dict", ["city", "Rome"]]}
    changes_of(context := {"address": {"city": "Oslo"}}).restore([{"changes": [change], "order": 1}])
    assert context == {"address": {"city": "Rome"}}


def test_a_replaced_object_may_have_its_equal_dates_as_one_or_two() -> None:
    def move() -> None:
        first["stay"]["moved"], first["stay"] = True, None

    day = datetime.date(2030, 1, 1)
    first, second = (dict[str, Any](stay={"from": day, "to": it}) for it in (day, day.replace()))
    changes_of(second).restore([stored(changes_of(first), move)])
    assert second == {"stay": None}
