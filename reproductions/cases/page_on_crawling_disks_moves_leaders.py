"""Every node's disk takes 100 ms for a read. One client asks for one page of 300 old messages, which needs 30 s."""
import os

os.environ["READ_MS"] = "100"
import page_on_slow_disks_moves_leaders  # noqa: E402, F401
