"""A Go holder cannot tell an answer that was cut off by its writer's death from one that was finished.

The promise (docs/reference/semantics.md, Abandonment): "A follow's answer has `abandoned`, and a holder finds that with `inspect`."
One channel is closed by its writer, and another with the same messages is abandoned. The Go client's `Next` and `Inspect`
must differ for the two in some way. With CONTROL=1 the Python client is asked instead. It needs `go`, and `clients/go/build`.
"""

import os
import pathlib
import shutil
import subprocess
import time

from cluster import Cluster
from verdict import SCRATCH, judge, require, say

import runnel
import runnel.blocking

servers = Cluster(3, shards=1).servers
with runnel.blocking.Client(servers) as client:
    for channel in ["finished", "abandoned"]:
        client.append(channel, ["Once", " upon"], abandon_after=2)
    client.close_channel("finished")
    time.sleep(4)
    answers = [client.inspect(channel).form for channel in ["finished", "abandoned"]]
require(answers[1].abandoned and not answers[0].abandoned, f"The channels did not end as planned: {answers}")

if not os.environ.get("CONTROL"):
    require(shutil.which("go"), "The program `go` is missing.")
    module, program = pathlib.Path(runnel.__file__).resolve().parents[3] / "go", f"{SCRATCH}/reader"
    source = pathlib.Path(__file__).resolve().with_suffix(".go")
    built = subprocess.run(["go", "build", "-o", program, source], cwd=module, capture_output=True, text=True)
    require(built.returncode == 0, f"The Go program could not be built: {built.stderr}")
    answers = subprocess.run(
        [program, servers, "finished", "abandoned"], capture_output=True, text=True, timeout=60
    ).stdout.splitlines()
    require(len(answers) == 2, "The Go program failed.")
say("finished: ", answers[0])
say("abandoned:", answers[1])
judge(
    answers[0] != answers[1],
    f"The client's answers for the finished and the abandoned channel {'differ' if answers[0] != answers[1] else 'are the same'}.",
)
