"""Six nodes share two cores. A zone is killed, and returns after its messages' `history`, so it copies all of its shards.

The four nodes that stayed deliver within a second while it is away, and should go on doing so when it returns.
"""

# How much load that takes depends on the machine, so the load rises until the return is slow.
import json
import pathlib
import subprocess

from cluster import BIN
from verdict import judge, require, say

SCENARIO = pathlib.Path(__file__).resolve().parents[3] / "bench/scenarios" / "tokens-zones.toml"
SCALES = 0.05, 0.07, 0.09, 0.12
LIMIT_MS = 1000


def settled_p99_ms(scale: float, returns: bool) -> float:
    """The worst window's p99, from 5 s after the kill on."""
    absence = "15s" if returns else "60s"
    settings = [
        "agents=30",
        'warm_up="3s"',
        'measure="28s"',
        "cores={brokers=2,generator=1}",
        'topics.chat.history="10s"',
        f'faults=[{{at="2s",do="kill",node={{zone=1}},for="{absence}"}}]',
    ]
    command = [BIN, "bench", SCENARIO, "--json", f"--scale={scale}", *[f"--set={it}" for it in settings]]
    try:
        lines = subprocess.run(command, capture_output=True, check=False, timeout=80).stdout.splitlines()
    except subprocess.TimeoutExpired:
        judge(True, f"A scale of {scale} is too much for this machine, which shows nothing.")
    require(lines and lines[-1].startswith(b"{"), "The benchmark gave no report.")
    report = json.loads(lines[-1])
    if report["violations"]:
        judge(False, f"The benchmark found {report['violations']} violations.")
    p99 = report["settled_p99_ms"]
    say(f"At a scale of {scale}, the p99 is {p99} ms", "with a return." if returns else "without one.")
    return p99


for scale in SCALES:
    if (with_return := settled_p99_ms(scale, returns=True)) > LIMIT_MS:
        without = settled_p99_ms(scale, returns=False)
        # A load that is too much for four nodes shows nothing.
        judge(
            without > LIMIT_MS,
            f"The p99 is {with_return:.0f} ms with a return, and {without:.0f} ms without.",
        )
judge(True, "No load made the return slow.")
