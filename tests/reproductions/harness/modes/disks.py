"""All nodes crash just after an acknowledgment, and one disk's newest batch is then damaged, or its last 1.3 s are rolled back.

Meanwhile a client sends bodies that imitate the log's headers, and bodies that are copies of a node's files.
"""
import asyncio, glob, itertools, mmap, os, random, shutil, signal, struct, zlib

from cluster import sh
from links import both_ways, host
from modes import Base, Rule, now, outcome

SECTOR, BODY_SECTORS = 512, 1950
# Imitations that stop the cluster hide what damage does, so IMITATE=0 leaves them out.
IMITATES = os.environ.get("IMITATE") != "0"


def find(folder, needle):
    """The newest log file that has these bytes, and their offset."""
    for path in sorted(glob.glob(f"{folder}/log/*.log"), reverse=True):
        try:
            with open(path, "rb") as file:
                if (at := file.read().find(needle)) >= 0:
                    return path, at
        except FileNotFoundError:
            pass


def imitation(marker, segment, offset):
    """A body with a batch's header, as docs/internals/storage.md had it at b01cabf, in each sector.

    The body before this one began at that offset of that segment. Each header is a guess at where this one will lie,
    and at the id which its file will have once it has been recycled.
    """
    body = bytearray(marker.ljust(BODY_SECTORS * SECTOR, b"\0"))
    guesses = itertools.product(range(BODY_SECTORS, BODY_SECTORS + 480), range(segment + 2, segment + 6))
    for sector, (distance, later_segment) in enumerate(guesses, 2):
        fields = struct.pack("<QQQQII", later_segment << 32 | (offset // SECTOR + distance + sector) * SECTOR, 0, 0, 0, 0, 0)
        at = sector * SECTOR - offset % SECTOR
        body[at:at + 44] = fields + struct.pack("<I", zlib.crc32(fields))
    return bytes(body)


class Mode(Base):
    SECONDS = 100
    RULES = [
        Rule("B2 C2 C3 C4 a message outlasts damage to one disk's newest batch", "damage", lambda it: it.body in it.stored, lambda it: {"stored": []}),
        Rule("C3 D1 a rollback of more than a second loses nothing", "rollback", lambda it: it.body in it.stored, lambda it: {"stored": []}),
        Rule("B2 C5 a copy of a node's file is a body like any other", "copy", lambda it: it.is_intact, lambda it: {"is_intact": False}),
        Rule("C38 no body makes a node distrust a sound disk", "sound disk", lambda it: not it.complaints, lambda it: {"complaints": ["set aside"]}),
        Rule("D29 the cluster comes to rest after each crash", "rest", lambda it: it.is_at_rest, lambda it: {"is_at_rest": False}),
    ]

    async def prepare(self):
        await self.client.admin.create_topic("imitations", groups=[], idle=5, history=1)
        self.sound, self.copies, self.is_crashing = [it for it in self.cluster.ids if it != self.bad_disk], {}, False

    def trials(self):
        return [self.imitate()]

    async def imitate(self):
        """It looks at a disk only to learn where its bodies land, which a client could guess with more tries."""
        segment, offset, folder = 0, 0, self.cluster.data(self.sound[0])
        for n in itertools.count():
            if not self.is_loading:
                return
            marker = random.randbytes(16)
            if not self.is_crashing:
                body = imitation(marker, segment, offset) if IMITATES else marker
                await outcome(self.client.send("forger", body, topic="imitations", timeout=2))
                if place := await asyncio.to_thread(find, folder, marker):
                    segment, offset = int(os.path.basename(place[0]).split(".")[0]), place[1]
                    if n % 10 == 0:
                        await self.send_copy(f"copy{n}", random.choice([place[0], f"{folder}/identity"]))
            await asyncio.sleep(0.05)

    async def send_copy(self, name, path):
        if os.path.exists(path):
            body = open(path, "rb").read(100_000)
            if (await outcome(self.client.send(name, body, timeout=2)))[0] == "ok":
                self.copies[name] = body

    async def harm(self):
        end = now() + self.seconds
        for kind in itertools.cycle(["damage", "restart", "damage", "rollback"]):
            await asyncio.sleep(self.random.uniform(2, 6))
            await self.crash(kind)
            if not self.note("rest", after=kind, is_at_rest=await asyncio.to_thread(self.cluster.comes_to_rest)).is_at_rest or now() > end:
                return

    async def send_last_messages(self, kind, name):
        facts, end = [], now() + (1.3 if kind == "rollback" else 0.1)
        while now() < end:
            await asyncio.sleep(0.007)
            body = random.randbytes(12).hex().encode()
            if (await outcome(self.client.send(name, body, timeout=5)))[0] == "ok":
                # It counts as stored until the read-back, which a cluster that is not at rest does not get.
                facts.append(self.note(kind, name=name, body=body, stored=[body]))
                # The second is counted from the first write that the copy lacks.
                end = now() + 1.3 if kind == "rollback" and len(facts) == 1 else end
        return facts

    async def crash(self, kind):
        """One replica lags, so that the bad disk and one other have the only copies. That other then loses the election."""
        cluster, lagging = self.cluster, self.random.choice(self.sound)
        names = [f"last{len(self.history)}-{n}" for n in range(50)]
        name = next((it for it in names if self.client.locate(it).leader == self.bad_disk), names[0])
        self.is_crashing = True
        await asyncio.sleep(0.3)
        mend = self.links.cut(both_ways([host(lagging)], self.peers(lagging)) if kind != "restart" else [])
        if kind == "rollback":
            shutil.rmtree(f"{cluster.root}/data-copy", ignore_errors=True)
            self.copy_bad_disk()
        facts = await self.send_last_messages(kind, name)
        self.kept_down.update(cluster.ids)
        cluster.kill(*cluster.ids, sig=signal.SIGTERM if kind == "restart" and self.random.random() < 0.5 else signal.SIGKILL)
        mend()
        self.history.append((now(), 0, f"all nodes end, with {kind} on node {self.bad_disk}, while {lagging} lags"))
        if kind == "rollback":
            sh(f"rm -r {cluster.data(self.bad_disk)} && cp -a {cluster.root}/data-copy {cluster.data(self.bad_disk)}")
        elif kind == "damage" and facts and (place := find(cluster.data(self.bad_disk), facts[-1].body)):
            self.flip_a_bit(*place)
        mends = [self.machines[it].add("sync_ms", 150) for it in self.sound if it != lagging]
        for node in cluster.ids:
            cluster.start(node)
        self.kept_down.clear()
        await self.last("slow syncs decide the election", 2, lambda: [mend() for mend in mends])
        self.is_crashing = False

    def flip_a_bit(self, path, at):
        at = self.random.choice([at, at, self.random.randint(at // SECTOR * SECTOR, at)])
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as data:
            data[at] ^= 1 << self.random.randrange(8)
        self.history.append((now(), 0, f"a bit flips at {at} of {path}"))

    def judge(self, counts):
        for node in self.sound:
            lines = self.cluster.log(node, 1_000_000).splitlines()
            self.note("sound disk", node=node, complaints=[it for it in lines if "be trusted" in it or "set-aside" in it][:2])
        return super().judge(counts)

    async def finish(self):
        stored = {name: await self.bodies_in("default", name) for name in {it.name for it in self.facts if it.body}}
        for fact in self.facts:
            fact.stored = stored.get(fact.name)
        for name, body in self.copies.items():
            self.note("copy", name=name, is_intact=await self.bodies_in("default", name) == [body])
