"""Runs the benchmarks of the checkout in the working folder, with each form of the core that it has built."""
import json, os, pathlib, subprocess, sys
from runnel.testing import LocalCluster

here, target = pathlib.Path(__file__).parent, pathlib.Path("target").resolve()
wasm = target / "client-wasm/wasm32-unknown-unknown/client/runnel_client_wasm.wasm"
stolen = lambda: int(open("/proc/stat").readline().split()[8])
node = [["node", "clients/typescript/build/bench.js", "9"], ["node", here / "other.mjs"]]
python = [[sys.executable, "clients/python/tests/benchmark.py", "--seconds", "3"], [sys.executable, here / "other.py"]]
for title, commands, other in [("ts", node, None), ("ts native", node, target / "core.node"), ("py", python, None), ("py wasm", python, wasm)]:
    if other is None or other.exists():
        with LocalCluster() as cluster:
            before = stolen()
            env = {**os.environ, "RUNNEL_SERVERS": cluster.servers, **({"OTHER_CORE": str(other)} if other else {})}
            for command in commands:
                extra = ["--servers", cluster.servers] if "--seconds" in command else []
                text = subprocess.check_output([*command, *extra], env=env, text=True)
                print(title, " ".join(text.replace('"', "").replace(" a message", "").split()))
            print("stolen ticks", stolen() - before)
