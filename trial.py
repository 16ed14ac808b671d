"""One turn of a trial: each argument is a turn, with runs parted by `;`. A run is SETTINGS : http RATE... or SETTINGS : SCENARIO FLAG..."""
import glob, json, os, re, statistics, subprocess, sys, time
root = os.path.dirname(os.path.abspath(__file__)); rel = root + "/target/release"
counter = os.environ.get("TURN", "/tmp/turn"); trace = counter + "-trace"
turn = int(open(counter).read()) if os.path.exists(counter) else 0
open(counter, "w").write(str(turn + 1))
steal = lambda: int(open("/proc/stat").read().split()[8])
for run in (sys.argv[1 + turn].split(";") if 1 + turn < len(sys.argv) else []):
    settings, command = (it.split() for it in run.split(":"))
    env = {**os.environ, "STEP": "4", "PTRACE": trace, "RUNNEL": rel + "/runnel", "LOAD": rel + "/examples/load", **dict(it.split("=") for it in settings)}
    if "OLD" in env: env["RUNNEL"] = root + "/../start/target/release/runnel"
    for it in glob.glob(trace + "*"): os.remove(it)
    before = steal()
    if command[0] == "show":
        print(open(f"{counter}-perf{command[1]}").read()[int(command[2]) * 1950:][:1950]); continue
    if "PERF" in env:
        at, name = env["PERF"].split(",")
        subprocess.Popen(f"""sleep {at}; perf record -q -a -F 999 -o {counter}.data sleep 2; sleep 3; {{ perf report -i {counter}.data --stdio -q --sort comm,dso | head -14; perf report -i {counter}.data --stdio -q --comms {env.get("COMMS", "http")} --percentage relative --sort comm,sym | cut -c1-10,27-; }} | sed -E 's/\\[[.k]\\]//; s/([a-z_0-9]+::)+([a-zA-Z_0-9]+::)/\\2/g; s/ +/ /g; s/[0-9]%//' | cut -c1-56 | tr -d '\\n' >{counter}-perf{name}""", shell=True, stderr=subprocess.DEVNULL)
    if command[0] == "http":
        done = subprocess.run(["timeout", "90", root + "/bench/compare/http/run", *command[1:]], env=env, capture_output=True, text=True)
        text = done.stdout + (done.stderr[-200:] if done.returncode else "")
        text = "\n".join(it for it in text.split("\n") if not re.match("begin" if "V" in env else "begin|  stages|  batches", it))
        for a, b in [(r"offered \d+ acked ", ""), (r" \| generator ([\d.]+) cores lag p50 \S+ p99 (\S+).*", r" g\1/\2"), (r"\d+ (checkpoint|tidy|log) \S+|\| read p50 \S+ p99 \S+", ""), (r" max [\d.-]+|p50 |p99 |\| ack|\| servers| cores|/msg|log_|read back: \d+ acknowledged,", ""), ("retries ", "r"), (r"  (each sec|batches|stages|threads)[^:]*:", ""), (r"\| |,", ""), (r"\s+", " ")]: text = re.sub(a, b, text)
    else:
        done = subprocess.run([rel + "/runnel", "bench", f"{root}/bench/scenarios/{command[0]}.toml", "--json", "--broker", env["RUNNEL"], *(x for it in command[1:] for x in ("--set", it))], env=env, capture_output=True, text=True)
        try:
            r = json.loads(done.stdout.strip().split("\n")[-1])
            text = " ".join(f"{k.replace('deliver_', '')[:5]}={r[k]:.4g}" for k in r if re.search("^(deliver_p50_ms|deliver_p99_ms|worst_window_p99_ms|broker_cpu_us.*|violations|sends_failed)$", k) and isinstance(r[k], (int, float)))
        except Exception as e: text = repr(e) + done.stderr[-300:]
    print("#", run.strip(), f"st{steal() - before} rc{done.returncode}", text)
    files = [[list(map(float, l.split())) for l in open(it)] for it in sorted(glob.glob(trace + "*"))]
    if not files: continue
    rows = [r for f in files for r in f]
    for w in sorted({r[1] for r in rows}):
        of = [r for r in rows if r[1] == w]
        if len(of) > len(rows) / 12: print(f" w{w:.0f}x{len(of)}", *(f"{statistics.median(r[i] for r in of):.{int(i == 4)}f}" for i in (2, 3, 5, 7)), f"^{sorted(r[7] for r in of)[len(of) * 95 // 100]:.0f}", end="")
    print()
    if "T" in env:
        last = 0
        for r in files[0][:int(env["T"])]:
            print("|" * (r[0] - last > .3) + f"{r[1]:.0f}:" + ",".join(f"{r[i]:.0f}" for i in (2, 3, 5, 7, 8)), end=" "); last = r[0]
        print("".join(f"{r[1]:.0f}" for r in files[0][::3])[:120])
