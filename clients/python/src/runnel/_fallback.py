"""When to try a relay for one node. docs/protocol.md has the rules, under "Relays".

A node that does not answer is usually dead, and then every relayed attempt costs the other nodes handshakes
just when they are busy electing. So a node that was reached directly gets no relayed attempt for half a
second, and few of them once nothing is waiting for it.
"""

from __future__ import annotations

from dataclasses import dataclass

# 500 ms: the gap between attempts while calls or holds are waiting for the node.
URGENT_SWEEPS = 2
# Otherwise attempts are made after 1, 2, 4 and 8 s, and then every 8 s.
FIRST_IDLE_SWEEPS = (4, 8, 16)
LONGEST_IDLE_SWEEPS = 32
# How many attempts follow each other without a pause, for a node that is not expected to be reached directly.
IMMEDIATE_ATTEMPTS = 2
# 5 s: after a relay has replaced a silent connection, none replaces another for this long. The silence may
# come from a large message on a slow link, which would never arrive if it were begun again each time.
COOLDOWN_SWEEPS = 20
# After 2 s, and then every 4 s, a load balancer that has led to no relay is bypassed once.
BYPASS_SWEEPS = 16


@dataclass
class Fallback:
    # Counts through the relays.
    turn: int = 0
    # How many sweeps in a row have found the node without a responsive connection.
    _absent_sweeps: int = 0
    _cooldown_sweeps: int = 0
    # Whether the node's last connection was made to the node's own address.
    _was_direct: bool = True
    # If the first direct attempt fails outright, the client may be behind a load balancer.
    _immediate_attempts: int = IMMEDIATE_ATTEMPTS

    def sweep(self, is_responsive: bool, is_urgent: bool) -> bool:
        """Returns whether an attempt is due."""
        self._cooldown_sweeps = max(self._cooldown_sweeps - 1, 0)
        absent = self._absent_sweeps = 0 if is_responsive else self._absent_sweeps + 1
        gap = URGENT_SWEEPS if is_urgent else LONGEST_IDLE_SWEEPS
        return not is_responsive and (absent % gap == 0 or absent in FIRST_IDLE_SWEEPS)

    def is_bypass_due(self) -> bool:
        """Whether this sweep's attempt should be joined by one that bypasses a load balancer."""
        return self._absent_sweeps % BYPASS_SWEEPS == BYPASS_SWEEPS // 2

    def may_replace(self) -> bool:
        """Whether a relayed connection may replace one that has fallen silent, and is not given up yet."""
        return self._cooldown_sweeps == 0

    def handle_welcome(self, has_replaced_silent: bool) -> None:
        self._absent_sweeps = self._immediate_attempts = 0
        if has_replaced_silent:
            self._cooldown_sweeps = COOLDOWN_SWEEPS

    def handle_loss(self, was_direct: bool) -> None:
        """A connection that the node had welcomed has ended."""
        self._was_direct = was_direct
        self.hurry_if_indirect()

    def hurry_if_indirect(self) -> bool:
        """Allows immediate attempts if the node's last connection was not direct, and says whether it has."""
        if not self._was_direct:
            self._immediate_attempts = IMMEDIATE_ATTEMPTS
        return not self._was_direct

    def take_immediate_attempt(self) -> bool:
        """Whether an attempt may be made now, without waiting for a sweep."""
        is_allowed = self._immediate_attempts > 0
        self._immediate_attempts -= is_allowed
        return is_allowed
