"""A node has booted without its volume. A needless salvage offers a vouch for it, and does not say that the folder is empty."""
import os, pathlib, runpy

os.environ["ASKS"] = "salvage"
runpy.run_path(str(pathlib.Path(__file__).with_name("returned_volume_of_a_waiting_node_hides_a_rollback.py")))
