"""A node that waits only for its witnesses has booted without its volume. Status offers a vouch, and does not say that the folder is empty."""
import os, pathlib, runpy

os.environ["ASKS"] = "status"
runpy.run_path(str(pathlib.Path(__file__).with_name("returned_volume_of_a_waiting_node_hides_a_rollback.py")))
