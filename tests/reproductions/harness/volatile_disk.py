"""Gives a node a disk that loses what has not been synced. The library of the Rust tests records the syncs, and describes its files."""
import os, random, shutil
from pathlib import Path

from cluster import sh
from verdict import SCRATCH

SOURCE = Path(__file__).parents[3] / "crates/runnel/tests/processes/harness/volatile_disk.c"
SECTOR, CHUNK = 512, 1 << 16


def record_name(path):
    return f"{'directory' if path.is_dir() else 'file'}-{path.stat().st_ino}"


def tear(durable, latest):
    """Takes a file's length and each of its sectors from either its durable or its latest contents."""
    torn = bytearray(durable[:len(latest)].ljust(len(latest), b"\0") if random.random() < 0.5 else durable)
    end = min(len(torn), len(latest))
    for chunk in range(0, end, CHUNK):
        if torn[chunk:chunk + CHUNK] != latest[chunk:chunk + CHUNK]:
            for at in range(chunk, min(chunk + CHUNK, end), SECTOR):
                if random.random() < 0.5:
                    torn[at:min(at + SECTOR, end)] = latest[at:min(at + SECTOR, end)]
    return torn


class VolatileDisk:
    def __init__(self, disk):
        self.data, self.state, self.library = Path(disk, "data"), Path(disk, "state"), f"{SCRATCH}/volatile_disk.so"
        if not os.path.exists(self.library):
            sh(f"cc -O2 -shared -fPIC -pthread -o {self.library} {SOURCE} -ldl")
        self.state.mkdir()

    def env(self, others):
        return others | {"LD_PRELOAD": f"{others['LD_PRELOAD']} {self.library}", "VOLATILE_DISK": str(self.data), "VOLATILE_DISK_STATE": str(self.state)}

    def recorded(self, name):
        return (self.state / name).read_bytes() if (self.state / name).exists() else b""

    def durable(self, name):
        if name.startswith("file-"):
            return self.recorded(name)
        return {child: self.durable(record) for record, child in (line.split(" ", 1) for line in self.recorded(name).decode().splitlines())}

    def torn(self, path):
        return {it.name: self.torn(it) for it in path.iterdir()} if path.is_dir() else tear(self.recorded(record_name(path)), path.read_bytes())

    def restore(self, path, survivor):
        if isinstance(survivor, dict):
            path.mkdir()
            for name, child in survivor.items():
                self.restore(path / name, child)
            (self.state / record_name(path)).write_text("".join(f"{record_name(path / name)} {name}\n" for name in survivor))
        else:
            path.write_bytes(survivor)
            os.link(path, self.state / record_name(path).replace("file-", "pin-"))
            (self.state / record_name(path)).write_bytes(survivor)

    def lose_unsynced(self, tears):
        """The node must be down. With `tears` all names survive and sectors do by chance. Otherwise nothing unsynced does."""
        if self.data.exists():
            survivor = self.torn(self.data) if tears else self.durable(record_name(self.data))
            shutil.rmtree(self.data)
            shutil.rmtree(self.state)
            self.state.mkdir()
            self.restore(self.data, survivor)
