"""A TypeScript program gives `turns.watch` an AbortController in place of its signal, inside a `try`.

Bad input must give an error that its caller can catch. With CONTROL=1 it gives the signal.
"""

from cluster import Cluster
from typescript_client import start_script
from verdict import judge

script = start_script("a_watch_with_a_wrong_signal_ends_the_process.mjs", Cluster(1, shards=1).servers)
said = script.communicate(timeout=60)[0].split()
judge(script.returncode == 0, f"The program has said {said}, and has ended with {script.returncode}.")
