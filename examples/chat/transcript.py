"""What a conversation's messages add up to. Every reader gets the same, for all see them in one order.

Runnel refuses the commits of a holder that has been displaced, but anyone may send. So each holder begins
with a `takeover` that has its fencing token, and words with a lower token count for nothing after that.
"""

from dataclasses import dataclass, field
from typing import Any

Event = dict[str, Any]


@dataclass
class Turn:
    id: str
    number: int
    question: str
    words: list[str] = field(default_factory=list)
    is_answered: bool = False


class Transcript:
    def __init__(self) -> None:
        self.turns: dict[str, Turn] = {}
        self.token = 0

    def add(self, event: Event) -> bool:
        """Takes the channel's next event, and says whether it counts."""
        if event["kind"] == "question":
            # A browser repeats a question until it sees it in the conversation.
            is_new = event["id"] not in self.turns
            self.turns.setdefault(event["id"], Turn(event["id"], len(self.turns), event["text"]))
            return is_new
        if event["token"] < self.token:
            return False
        if event["kind"] == "takeover":
            self.token = event["token"]
        elif (turn := self.turns.get(event["id"])) is None:
            return False
        elif event["kind"] == "word":
            turn.words.append(event["text"])
        else:
            turn.is_answered = True
        return True

    def unanswered(self) -> list[Turn]:
        return [turn for turn in self.turns.values() if not turn.is_answered]
