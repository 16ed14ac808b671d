"""One bit changes in the plan of an old drill. `backup verify` calls every backup intact, and none of them can be restored.

`verify` must read every byte that a restore would. No prune removes a plan, so plans are an archive's oldest files.
With CONTROL=1 no bit changes.
"""

import glob
import os

from cluster import Cluster
from operator_steps import REPLACE
from verdict import judge, require, say

cluster = Cluster(1, shards=2)
archive = f"{cluster.root}/archive"
cluster.cli("send", "chat-1", "hello", check=True)
cluster.cli("backup", "--to", archive, check=True)
cluster.cli("restore", "--from", archive, "--as-copy", "--data", f"{cluster.root}/drill", check=True)
plans = [it for it in glob.glob(f"{archive}/plans/*") if ".node-" not in os.path.basename(it)]
require(len(plans) == 1, f"The drill has left these plans: {plans}")
if os.environ.get("CONTROL") != "1":
    plan = open(plans[0], "rb").read()
    open(plans[0], "wb").write(plan[:-1] + bytes([plan[-1] ^ 1]))

cluster.cli("backup", "--to", archive, "--full", check=True)
verified = cluster.cli("backup", "verify", archive)
say("The check:", verified.returncode, verified.stdout.strip(), verified.stderr.strip())
restored = cluster.cli("restore", *REPLACE, "--from", archive, "--data", f"{cluster.root}/restored")
judge(
    verified.returncode or not restored.returncode,
    f"`verify` ends with {verified.returncode}, and the restore with {restored.returncode}. {restored.stderr.strip().splitlines()[-1:]}",
)
