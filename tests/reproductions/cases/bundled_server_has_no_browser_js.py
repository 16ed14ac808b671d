"""The TypeScript server is bundled into one file, as Next.js and serverless tools do. It must still serve `browser.js`.

It needs esbuild, on the path or named in ESBUILD.
"""
import os, pathlib, shutil, subprocess
import runnel
from cluster import Cluster
from verdict import judge, require, say

FLAGS, BUNDLE = ["--format=esm"], "build/server.mjs"
ESBUILD = os.environ.get("ESBUILD") or shutil.which("esbuild")
require(ESBUILD, "Name esbuild in ESBUILD.")
dist = pathlib.Path(os.environ.get("TS_CLIENT") or pathlib.Path(runnel.__file__).resolve().parents[3] / "typescript") / "dist"
require((dist / "index.js").exists(), "Run `npm ci` in clients/typescript, or set TS_CLIENT.")
pathlib.Path("server.mjs").write_text(f"""
import {{ connect }} from "{dist}/index.js";
import {{ Turns, fetchHandler }} from "{dist}/turns/index.js";
connect().then(async (client) => {{
  const handle = fetchHandler(await Turns.open(client), {{ prefix: "/help", authorize: "everybody" }});
  try {{
    const response = await handle(new Request("http://localhost/help/browser.js"));
    const page = await import(`data:text/javascript;base64,${{Buffer.from(await response.text()).toString("base64")}}`);
    console.log(response.status, typeof page.Conversation);
  }} catch (error) {{
    console.log("an exception:", error.message);
  }}
  await client.close();
}});
""")


def run(script):
    return subprocess.run(["node", script], env=os.environ | {"RUNNEL_SERVERS": cluster.servers},
                          capture_output=True, text=True, timeout=90).stdout.strip()


cluster = Cluster(3)
require(run("server.mjs") == "200 function", "The route failed without a bundler.")
say("Without a bundler the route gives the module.")
subprocess.run([ESBUILD, "server.mjs", "--bundle", "--platform=node", "--log-level=error", f"--outfile={BUNDLE}", *FLAGS], check=True)
outcome = run(BUNDLE)
require(outcome, "The bundle printed nothing.")
judge(outcome == "200 function", f"In the bundle, the route gave {outcome}.")
