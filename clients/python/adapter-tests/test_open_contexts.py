"""Contexts that do not yet come back after an approval as their framework alone has them."""

from __future__ import annotations

import threading
import uuid
from typing import Any

import pytest
import test_parity_openai_agents as openai
from parity import compare
from test_contexts import Basket, approve_all, both, changing, edit_chosen, open_resource, overwrite
from test_parity_openai_agents import Customer

from runnel.turns import Turns

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")


@both
async def test_a_change_to_what_each_attempt_makes_afresh_comes_back(framework: Any, new_turns: Any) -> None:
    def afresh() -> dict[str, Any]:
        return {"id": uuid.uuid4().hex, "notes": [uuid.uuid4().hex]}

    await compare(changing(framework, afresh, overwrite, lambda it: it["notes"].append(2)), new_turns)


@both
@pytest.mark.parametrize("is_listed", [False, True])
async def test_a_change_beside_a_resource_comes_back(framework: Any, is_listed: bool, new_turns: Any) -> None:
    def context() -> Any:
        basket = Basket(threading.Lock())
        return {"baskets": [basket] if is_listed else {0: basket}}

    await compare(
        changing(framework, context, lambda it: setattr(it["baskets"][0], "card", "new")), new_turns
    )


async def test_a_context_may_open_a_resource_at_its_first_use(turns: Turns) -> None:
    assert (await approve_all(turns, changing(openai, Basket, open_resource)))["status"] == "completed"


async def test_an_object_from_a_list_that_differs_in_each_attempt_stays_one(turns: Turns) -> None:
    def context() -> Any:
        contexts.append({"all": [Customer(card=uuid.uuid4().hex)]})
        return contexts[-1]

    contexts: list[Any] = []
    await approve_all(
        turns, changing(openai, context, lambda it: it.update(chosen=it["all"][0]), edit_chosen)
    )
    assert contexts[-1]["all"][0].card.endswith("edited")


@both
async def test_a_change_to_a_list_s_object_comes_back_beside_a_shared_one(
    framework: Any, turns: Turns
) -> None:
    def context() -> Any:
        contexts.append({"all": [shared, Customer(card="own")]})
        return contexts[-1]

    contexts, shared = list[Any](), Customer(card="old")
    make = changing(framework, context, lambda it: setattr(it["all"][1], "card", "new"))
    await approve_all(turns, make, lambda: setattr(shared, "card", "another turn's"))
    assert [it.card for it in contexts[-1]["all"]] == ["another turn's", "new"]


@both
async def test_a_shared_list_that_has_been_emptied_is_not_filled_again(framework: Any, turns: Turns) -> None:
    outbox: list[str] = []
    make = changing(framework, lambda: {"outbox": outbox}, lambda it: it["outbox"].append("mail"))
    await approve_all(turns, make, outbox.clear)
    assert outbox == []
