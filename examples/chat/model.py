"""A stand-in for a language model. It understands nothing, and recites fixed texts, word by word."""

import asyncio
import re
from collections.abc import AsyncIterator

SECONDS_PER_WORD = 0.08
ANSWERS = [
    "I am only a stand-in, so here is what I know. Each word of this answer is synced on two of three "
    "brokers before you see it. The agent server that is writing keeps nothing of its own. Kill it now, "
    "and the other one is lent this conversation, reads how far the answer had got, and carries on from "
    "the very next word. You can also open this page in a second window, and stop me from there.",
    "Try the broker that leads this conversation. The other two elect a new leader in a fraction of a "
    "second, and the agent server's library sends again whatever was unanswered. The new leader recognises "
    "a word that it has already, so nothing is doubled, and no word reached you before it was safe, so "
    "nothing is taken back. You may notice a short pause. You should not notice anything else at all.",
    "A frozen server is the hard case, because it wakes up believing that the answer is still its own. "
    "By then the other server has taken over, and has closed the channel that the frozen one was writing "
    "to. The broker refuses whatever the old server sends after that. Freeze the one that is writing, and "
    "count the words: each of them is here exactly once.",
]
CONFIRMATION = (
    "Your money is on its way. The refund was a step of this turn, so its receipt is stored. Kill the server "
    "that is writing this, and the other one starts these words again, but shows the same receipt, because "
    "it does not refund you a second time. Deploy it instead, and it finishes this answer before it stops."
)


class RateLimited(Exception):
    """What a model's provider answers with HTTP 429."""

    retry_after = 3.0


async def stream(turn: int, question: str, so_far: str, attempt: int) -> AsyncIterator[str]:
    """The rest of the answer to a conversation's question number `turn`."""
    if "rate limit" in question.lower() and attempt == 1:
        raise RateLimited
    async for word in recite(ANSWERS[turn % len(ANSWERS)].removeprefix(so_far)):
        yield word


def choose_tool(question: str) -> dict[str, object] | None:
    if "refund" not in question.lower():
        return None
    order = int(number[0]) if (number := re.search("[0-9]{1,9}", question)) else 1
    return {"type": "tool_call", "id": "call-1", "name": "refund", "arguments": {"order": order}}


async def recite(text: str) -> AsyncIterator[str]:
    for word in re.findall(r"\S+ ?", text):
        await asyncio.sleep(SECONDS_PER_WORD)
        yield word
