"""A TypeScript holder gives up a wait with `Promise.race`. The loser takes the next message, which no commit may pass over.

CONTROL=1 gives up with a signal, as clients/typescript/README.md says to.
"""

import subprocess
from pathlib import Path

from cluster import Cluster
from verdict import judge, require

CLIENT = Path(__file__).resolve().parents[3] / "clients/typescript/dist/index.js"
SCRIPT = """
const { Client } = await import(process.argv[1]);
const client = new Client(process.argv[2]);
const hold = await client.attach("chat");
if (process.env.CONTROL) await hold.next({ signal: AbortSignal.timeout(100) }).catch(() => {});
else await Promise.race([hold.next(), new Promise((resolve) => setTimeout(resolve, 100))]);
await client.append("chat", ["first", "second"]);
const message = await hold.next();
console.log(await hold.commit(message).then(() => message.text, (error) => error.code));
await client.close();
"""
command = ["node", "--input-type=module", "-e", SCRIPT, str(CLIENT), Cluster(1, shards=1).servers]
ran = subprocess.run(command, capture_output=True, text=True, timeout=120)
require(ran.returncode == 0, f"The script failed: {ran.stderr[-300:]}")
judge(
    ran.stdout in ("first\n", "BAD_REQUEST\n"),
    f"The application's first message, which it committed, was {ran.stdout!r}.",
)
