"""Short-lived workers are so far from one node that its first loan takes longer than their head start."""
import os, pathlib, runpy

# Five loans for each far channel take a minute in commits alone.
os.environ.update(ROUND_TRIP_MS="560", ONLY_THE_CLIENT="1", SECONDS_="150")
runpy.run_path(str(pathlib.Path(__file__).with_name("short_lived_workers_starve_a_far_shard.py")), run_name="__main__")
