"""Under load, each sync of one node takes a second, and those of another hang. Calls may wait for over 10 s, but nothing is lost."""
# With SYNC_MS=0 no disk is slow.
import os, pathlib, runpy

os.environ["MODE"] = "slow_and_hung"
runpy.run_path(str(pathlib.Path(__file__).with_name("aimed_faults.py")), run_name="__main__")
