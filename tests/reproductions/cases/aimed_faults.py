"""The load and the rules of overlapping-faults, beside one more kind of request and fault, which MODE chooses."""
# MODE is the name of a file in harness/modes. SEED, NODES, SECONDS_OF_FAULTS, CHANNELS and KEEP are as in overlapping_faults.py.
import asyncio, collections, importlib, os, pickle, random, shutil, sys, time
from callers import start_balancer
from checker import TOPICS, judge_record
from cluster import ip
from links import both_ways, host
from recorder import BALANCED_HOST
from replicas import end_and_compare
from verdict import judge, require, say

MODE, SEED, CHANNELS = os.environ.get("MODE", "topics"), int(os.environ.get("SEED", 1)), int(os.environ.get("CHANNELS", 90))


async def main():
    random.seed(SEED)
    mode = importlib.import_module(f"modes.{MODE}").Mode(SEED)
    cluster = await mode.found()
    for name, settings in TOPICS.items():
        await mode.client.admin.create_topic(name, backoff=0.6, max_backoff=2, **settings)
    mode.links.cut(both_ways([BALANCED_HOST], [host(it) for it in cluster.ids]))
    balancer = await start_balancer([ip(node) for node in cluster.ids])
    await mode.prepare()
    path = f"{cluster.root}/record"
    recorder = await asyncio.create_subprocess_exec(
        sys.executable, "-m", "recorder", *map(str, [SEED, CHANNELS, len(cluster.ids)]), path, stdin=asyncio.subprocess.PIPE)
    trials = [asyncio.create_task(it) for it in mode.trials()]
    await asyncio.sleep(4)

    await mode.harm()
    mode.is_loading, healed = False, time.monotonic()
    recorder.stdin.write(b"stop\n")
    is_at_rest = await asyncio.to_thread(cluster.comes_to_rest, 75)
    say(f"After {len(mode.history)} faults, the cluster {'came' if is_at_rest else 'had NOT come'} to rest in {time.monotonic() - healed:.0f} s.")
    recorder.stdin.write(b"healed\n")
    if is_at_rest:
        await asyncio.gather(*trials)
        await mode.finish()
    else:
        await asyncio.to_thread(cluster.show_status)
    await asyncio.wait([asyncio.create_task(recorder.wait())], timeout=100 if is_at_rest else 1)

    counts, record = collections.Counter(), os.path.exists(path) and pickle.load(open(path, "rb"))
    violations = mode.judge(counts) + (judge_record(record, counts) if record else [])
    broken = collections.Counter(it[0] for it in violations)
    for rule, count in sorted(counts.items()):
        print(f"    {count:7} {rule}" + (f": BROKEN {broken[rule]} times" if broken[rule] else ""))
    for rule in broken:
        say(*next(it for it in violations if it[0] == rule))
    problems = [f"{rule} ({count} times)" for rule, count in broken.items()] + mode.crashes + ["The cluster did not come to rest"] * (not is_at_rest)
    if problems:
        for time_of, span, words in mode.history:
            print(f"    {time_of:.2f} for {span:.1f} s: {words}")
        if keep := os.environ.get("KEEP"):
            with open(f"{cluster.root}/facts", "wb") as file:
                pickle.dump(mode.facts, file)
            shutil.copytree(cluster.root, f"{keep}/{MODE}-seed{SEED}", ignore=shutil.ignore_patterns("d[0-9]", "data-copy"), dirs_exist_ok=True)
    else:
        require(record and counts["B3 a send follows all that was seen before it"] > 200, "The recorder failed, or too few sends succeeded.")
        require(not (missed := mode.unnoticed_plants()), f"These rules had nothing to judge, or did not notice their plants: {missed}.")
        end_and_compare(cluster)
    judge(not problems, f"Mode {MODE}: " + ("; ".join(problems) or f"{sum(counts.values())} checks held, and every plant was noticed."))

asyncio.run(main())
