"""As slow-disk-and-a-hung-disk-under-load, but just before each hang one sync of the slow disk takes 300 ms more."""
import os, pathlib, runpy

os.environ["MODE"] = "slow_and_hung"
os.environ.setdefault("EXTRA_MS", "300")
runpy.run_path(str(pathlib.Path(__file__).with_name("aimed_faults.py")), run_name="__main__")
