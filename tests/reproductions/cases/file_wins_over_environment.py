"""`insecure = true` in the file wins over `RUNNEL_INSECURE=false`, so a node opens itself to the network."""
import os, subprocess
from cluster import BIN
from verdict import judge, require


def runs(file, value):
    with open("node.toml", "w") as settings:
        settings.write(f'listen = "0.0.0.0:7400"\ndata = "data"\ninsecure = {file}\n')
    command = ["timeout", "3", BIN, "serve", "--config", "node.toml"]
    return subprocess.run(command, env=os.environ | {"RUNNEL_INSECURE": value}, capture_output=True).returncode == 124


require(runs("false", "true") and not runs("false", "false"), "The variable is not understood.")
is_open = runs("true", "false")
judge(not is_open, f"With RUNNEL_INSECURE=false and `insecure = true` in the file, the node {'served' if is_open else 'refused to serve'} without TLS.")
