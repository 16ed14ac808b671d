"""Once the record of a past salvage can't be read, no backup can be added to its archive.

The promise (docs/operate/backups.md, O8): a backup saves what it can. The record is of an earlier epoch, and no backup needs it.
The trigger: the salvage was recorded by another user, so the backup's user may not read that file. With CONTROL=1 it may.
"""

import glob
import os
import subprocess
import time

from cluster import BIN
from operator_steps import back_up, founded_by_init, salvage
from verdict import judge, require

AS_PLAIN_USER = ["setpriv", "--bounding-set=-dac_override,-dac_read_search", "--inh-caps=-all"]

cluster = founded_by_init(3, shards=3)
archive = f"{cluster.root}/archive"
cluster.cli("send", "chat", "hello", check=True)
back_up(cluster)
cluster.kill(2, 3)
time.sleep(5)
require(salvage(cluster, 2, 3).returncode == 0, "The salvage failed.")
records = glob.glob(f"{archive}/salvages/*")
require(records, "The salvage left no record.")
if not os.environ.get("CONTROL"):
    os.chmod(records[0], 0)
taken = subprocess.run(
    [*AS_PLAIN_USER, BIN, "backup", "--servers", cluster.servers, "--to", archive],
    capture_output=True,
    text=True,
    timeout=120,
)
judge(taken.returncode == 0, f"The backup ended with {taken.returncode}. {taken.stderr}")
