"""A stand-in for a language model. It understands nothing, and recites one of three texts, word by word.

To use a real one, replace `stream` with a call that continues from the words so far.
"""

import asyncio
import re
from collections.abc import AsyncIterator

SECONDS_PER_WORD = 0.08
ANSWERS = [
    "I am only a stand-in, so here is what I know. Each word of this answer is a message in this "
    "conversation's own channel, synced on two of three brokers before you see it. The agent server that "
    "is writing keeps nothing of its own. Kill it now, and the other one attaches by name, reads how far "
    "the answer had got, and carries on from the very next word. The colour shows you where that happened.",
    "Try the broker that leads this conversation. The other two elect a new leader in a fraction of a "
    "second, and the agent server's library sends again whatever was unanswered. The new leader recognises "
    "a word that it has already, so nothing is doubled, and no word reached you before it was safe, so "
    "nothing is taken back. You may notice a short pause. You should not notice anything else at all.",
    "A frozen server is the hard case, because it wakes up believing that the answer is still its own. "
    "By then a newer attach has taken the channel, and the new holder has written its fencing token there. "
    "Whatever the old server sends after that carries a lower token, so every reader leaves it out. Freeze "
    "the one that is writing, and count the words: each of them is here exactly once.",
]


async def stream(turn: int, question: str, so_far: list[str]) -> AsyncIterator[str]:
    """The rest of the answer to a conversation's question number `turn`."""
    for word in re.findall(r"\S+ ?", ANSWERS[turn % len(ANSWERS)])[len(so_far) :]:
        await asyncio.sleep(SECONDS_PER_WORD)
        yield word
