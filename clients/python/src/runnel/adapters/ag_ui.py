"""AG-UI on either side of a turn. docs/build/turns-frameworks.md is the guide.

`run` answers a turn with an agent that emits AG-UI's events. `respond` serves turns to AG-UI's clients.
"""

from ._ag_ui_agent import Agent, run
from ._ag_ui_route import respond

__all__ = ["Agent", "respond", "run"]
