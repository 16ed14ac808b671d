"""One token opens connections to a node until it is refused, and then another user connects."""
from verdict import judge, require
from wire import TURNED_AWAY, Native, secure_cluster, token
import os

LIMIT = 200
os.environ["RUNNEL_MAX_CONNECTIONS"] = str(LIMIT)
secure_cluster()


def connect(subject):
    try:
        return Native(1, token(subject, "read", "chat", prefix=f"{subject}/"))
    except TURNED_AWAY:
        return None


require(connect("ada"), "The other user could not connect even before the attack.")
held = [client for _ in range(2 * LIMIT) if (client := connect("mallory"))]
require(held, "The attacker could not connect.")
refused = sum(connect("ada") is None for _ in range(5))
judge(not refused, f"One token held {len(held)} of a node's {LIMIT} connections, and {refused} of another user's 5 were refused.")
