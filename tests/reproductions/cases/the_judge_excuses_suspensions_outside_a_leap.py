"""A suspension is answered 60 s late, 900 s before any clock leaps. `runnel check` must object. CONTROL=1 leaves the leap out."""

import json
import os
import subprocess
import tempfile

from verdict import judge

S = 1_000_000
header = {"format": 1, "clock_tolerance_us": 0, "cluster_tolerance_us": 400_000, "patience_us": 10 * S}
suspend = {
    "by": {"group": "default"},
    "end": {"until_ms": 12_000},
    "outcome": {"ok": {"suspended_until_ms": 72_000}},
}
never = dict.fromkeys(["idle_ms", "history_ms"]) | {"max_attempts": 5}
call = {"client": "a", "topic": "t", "channel": "c", "start": 10 * S, "end": 10 * S + 1000}
lines = [
    {"header": header},
    {"topic": {"name": "t", "groups": ["default"], "backoff_ms": 1000, "max_backoff_ms": 1000, **never}},
    {"healed": {"at": 0}},
    {"call": {**call, "operation": {"suspend": suspend}}},
]
if not os.environ.get("CONTROL"):
    lines += [
        {"fault": {"at": 910 * S, "kind": "clock_step"}},
        {"header": {**header, "leap_back_us": 3600 * S, "leap_at": 910 * S}},
    ]
with tempfile.NamedTemporaryFile("w") as file:
    print(*map(json.dumps, lines), sep="\n", file=file, flush=True)
    result = subprocess.run([os.environ["RUNNEL"], "check", file.name], capture_output=True, text=True)
print(result.returncode, result.stdout, result.stderr)
judge("nobody asked for" in result.stdout + result.stderr, f"The judge ended with {result.returncode}.")
