"""A subject has stored its share of the disks, and then attaches to many channels of a topic with 32 groups. Others' sends must go on.

Each attach has a checkpoint write the channel's 32 unread keys again. No share counts that, and the old keys stay until a merge.
"""

import os
import runpy

os.environ |= {"DISK_MIB": "3500", "MEMORY_MIB": "2048", "KINDS": "holds,failures,suspensions", "ROUNDS": "4"}
runpy.run_path(os.path.join(os.path.dirname(__file__), "random_mixes_at_the_limits.py"))
