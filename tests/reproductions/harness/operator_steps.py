"""The steps of docs/operate that several cases take."""
import asyncio, json, os, re, shutil, signal, time

from cluster import Cluster, addr
from verdict import require, say


# These flags replace every cluster that the archive knows of, with or without a backup.
REPLACE = ("--replace", "00000000000000ff", "--above", "0")


def founded_by_init(n, **options):
    """Gives a cluster whose nodes all have --join, as the documents recommend."""
    cluster = Cluster(n, start=False, **options)
    for node in cluster.ids:
        cluster.start(node, join=True)
    cluster.cli("cluster", "init", check=True)
    require(cluster.comes_to_rest(), "The cluster did not start.")
    return cluster


def snapshot(cluster, node, name):
    """Copies a running node's folder as an atomic snapshot of its volume would."""
    cluster.processes[node].send_signal(signal.SIGSTOP)
    time.sleep(0.05)
    shutil.copytree(cluster.data(node), f"{cluster.root}/{name}")
    cluster.processes[node].send_signal(signal.SIGCONT)
    return f"{cluster.root}/{name}"


def empty(cluster, node):
    shutil.rmtree(cluster.data(node), ignore_errors=True)


def put_back(cluster, node, copy):
    empty(cluster, node)
    shutil.copytree(copy, cluster.data(node))


def back_up(cluster, *folders, archive="archive", may_be_behind=False):
    """Backs up the cluster or some folders, and gives the backup's name. It must be complete, unless it `may_be_behind`."""
    taken = cluster.cli("backup", "--to", f"{cluster.root}/{archive}", *folders)
    is_behind = may_be_behind and "may be behind" in taken.stderr and "MISSING" not in taken.stderr
    require(taken.returncode == int(is_behind), f"The backup ended with {taken.returncode}: {taken.stderr}")
    return taken.stdout.split()[1]


def restore_after_naming(copy: Cluster, archive: str, backup: str, erased_prefix: str) -> None:
    """Restores a backup into the one node of `copy`. If that asks for the names of an erasure, it gives them and repeats."""
    words = ["restore", "--as-copy", "--undelete", "--from", archive, "--backup", backup, "--address", addr(9), "--data", copy.data(1)]
    result = copy.cli(*words)
    say(result.stderr)
    if result.returncode:
        advice = re.search(r"name-erased ARCHIVE --backup (\S+)", result.stderr)
        require(advice, f"The restore was refused: {result.stderr}")
        copy.cli("backup", "name-erased", archive, "--backup", advice[1], "--prefix", erased_prefix, check=True)
        copy.cli(*words, check=True)


def restore(cluster, *flags, nodes=None, without=(), archive="archive", above=0):
    """Stops and empties the nodes, and restores the archive on them. It does not start them. `flags` are for the plan.

    The nodes in `without` are in the plan, but their machines miss the restore. A `--backup` need not be the newest.
    If the plan is refused for lack of a number, it is made again with `above`.
    """
    nodes, source = nodes or cluster.ids, ["--from", f"{cluster.root}/{archive}"]
    present = [node for node in nodes if node not in without]
    cluster.kill(*(node for node in present if node in cluster.processes), sig=signal.SIGTERM)
    is_copy = bool({"--as-copy", "--prefix"} & set(flags))
    flags += ("--undelete",) * ("--backup" in flags and "--undelete" not in flags)
    if not is_copy:
        listed = map(json.loads, cluster.cli("backup", "list", source[1], "--json", check=True).stdout.splitlines())
        flags += ("--replace", cluster.restored_id or [it["cluster"] for it in listed if "cluster" in it][-1])
    words = ["restore", "plan", *source, "--nodes", ",".join(map(cluster.advertise, nodes)), *flags]
    planned = cluster.cli(*words)
    if "--above" in planned.stderr:
        planned = cluster.cli(*words, "--above", above)
    require(planned.returncode == 0, f"The plan failed: {planned.stderr}")
    plan = planned.stdout.strip()
    if not is_copy:
        cluster.restored_id = plan
    for node in present:
        empty(cluster, node)
        cluster.cli("restore", *source, "--plan", plan, "--address", cluster.advertise(node), "--data", cluster.data(node), check=True)


def restore_and_start(cluster, *copies, nodes=None, without=(), archive="archive"):
    """Restores copied folders or a snapshot, starts the restored nodes, and vouches for them if a machine is missing.

    Folders that are older than the usual archive's newest backup need another `archive`.
    """
    is_one_node = len(copies) == 1
    backup = back_up(cluster, *copies, archive=archive, may_be_behind=is_one_node)
    restore(cluster, "--backup", backup, *["--accept-data-loss"] * is_one_node, nodes=nodes, without=without, archive=archive)
    present = [node for node in nodes or cluster.ids if node not in without]
    for node in present:
        cluster.start(node)
    for node in present if without or len(present) == 1 else []:
        cluster.vouch(node)


def is_superseded(folder):
    return os.path.exists(f"{folder}/superseded")


def salvage(cluster, *lost):
    """Asks what would happen, and then goes ahead. Gives the last command's result."""
    words = ["cluster", "salvage"] + (["--lost", ",".join(map(str, lost))] if lost else [])
    result = cluster.cli(*words)
    if asked := re.search(r"--accept-data-loss (\w+)", result.stderr):
        result = cluster.cli(*words, "--accept-data-loss", asked[1])
        if "--archive" in result.stderr:
            archive = f"{cluster.root}/archive"
            record = ["--archive", archive] if os.path.exists(archive) else ["--ignore-backups"]
            result = cluster.cli(*words, "--accept-data-loss", asked[1], *record)
    return result


def salvage_from_copy(cluster, node, copy):
    """Leaves the cluster only a copy of one node's folder, and salvages it."""
    cluster.kill(*cluster.ids, sig=signal.SIGTERM)
    for other in cluster.ids:
        empty(cluster, other)
    put_back(cluster, node, copy)
    for other in sorted(cluster.ids, key=lambda other: other != node):
        cluster.start(other)
        time.sleep(1)
    time.sleep(3)
    return salvage(cluster)
