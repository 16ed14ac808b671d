"""Under load, each sync of one node takes a second, and another node is killed. It is one seed of aimed-faults."""
import os, pathlib, runpy

os.environ.update(MODE="slow", SEED="910013")
runpy.run_path(str(pathlib.Path(__file__).with_name("aimed_faults.py")), run_name="__main__")
