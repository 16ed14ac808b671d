"""A running node is cloned with its boot, and is killed at once. The clone deletes a channel, and prunes for 31 days in which the original stays down.

docs/operate/cold-history.md: no prune harms another cluster.
"""

import os
import runpy

os.environ["KILLS"] = "1"
runpy.run_path(f"{os.path.dirname(__file__)}/a_clone_prunes_an_original_that_ran_on.py")
