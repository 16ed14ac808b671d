"""Writers race to append with If-Match to streams that are also deleted, and pools with little room are offered far more channels."""
import asyncio, itertools, json, random

from callers import client_at, request
from cluster import ip
from modes import Base, Rule, insist, outcome

JSON, STREAMS, WRITERS, ROOMS, JOBS = {"Content-Type": "application/json"}, 6, 4, [1, 2, 5], 60


def position(text):
    return tuple(int(part) for part in text.split("-"))


class Mode(Base):
    RULES = [
        Rule("D47 an append with If-Match lies just after that position", "append", lambda it: it.places <= {(it.after[0], it.after[1] + 1)},
             lambda it: {"places": {(it.after[0] + 1, it.after[1] + 1)}}),
        Rule("D47 D49 an append that got 412 is never stored", "refused", lambda it: not it.places, lambda it: {"places": {(1, 1)}}),
        Rule("D47 of appends that name one position, at most one is stored", "race", lambda it: len(it.winners) <= 1, lambda it: {"winners": ["a", "b"]}),
        Rule("D41 a member never has more loans than its room", "loan", lambda it: it.held <= it.room, lambda it: {"held": it.room + 1}),
        Rule("D39 D41 a member whose loans have ended has all of its room again", "room", lambda it: it.held == it.room, lambda it: {"held": it.room - 1}),
    ]

    async def prepare(self):
        await self.client.admin.create_topic("jobs")
        self.appends, self.places, self.members, self.keeps_loans = [], {}, [], False

    def trials(self):
        writers = [self.write(f"race{n}", f"{n}.{writer}") for n in range(STREAMS) for writer in range(WRITERS)]
        self.members = [asyncio.create_task(self.borrow(2 + n, room)) for n, room in enumerate(ROOMS)]
        self.held = dict.fromkeys(ROOMS, 0)
        return writers + [self.offer(room) for room in ROOMS]

    async def http(self, method, name, body=b"", headers={}):
        return await outcome(request(random.choice([2, 3, 4]), ip(random.choice(self.cluster.ids)), method, f"/v1/stream/{name}", body, headers, timeout=3))

    async def look(self, name):
        """Notes where a stream's newest messages lie, so that appends with unknown outcomes are judged too."""
        code, page = await outcome(self.client.read(name, last=50, topic="streams", timeout=3))
        for message in page.messages if code == "ok" else []:
            self.places.setdefault(json.loads(message.body), set()).add(tuple(message.position))

    async def write(self, name, writer):
        seen = []
        for n in itertools.count():
            if not self.is_loading:
                return await self.look(name)
            await asyncio.sleep(random.uniform(0, 0.2))
            code, answer = await self.http("HEAD", name)
            if code != "ok":
                await self.http("PUT", name, b'"first"', JSON)
                continue
            # A position from an earlier life often has the number of the present end.
            seen = seen[-30:] + [end := answer[0]["stream-next-offset"]]
            after = random.choice([it for it in seen if position(it)[1] == position(end)[1]] if n % 4 else seen)
            code, answer = await self.http("POST", name, json.dumps(body := f"{writer}.{n}").encode(), JSON | {"If-Match": f'"{after}"'})
            self.appends.append((name, position(after), body, code))
            if code == "ok":
                self.places.setdefault(body, set()).add(position(answer[0]["stream-next-offset"]))
            if n % 3 == 0:
                await self.look(name)
                if random.random() < 0.1:
                    await self.http("DELETE", name)

    async def offer(self, room):
        while self.is_loading:
            await asyncio.gather(*[outcome(self.client.send(f"{room}/{n}", b"job", topic="jobs", timeout=3)) for n in range(JOBS)], asyncio.sleep(2))

    async def borrow(self, at, room):
        """It asks for loans without pause, so only the library and the nodes hold it to its room. Some loans overrun."""
        async def work(loan):
            async with loan:
                await asyncio.sleep(3600 if self.keeps_loans else random.choice([0, 0, 0.02, 0.1] * 10 + [3]))
                code, message = await outcome(anext(aiter(loan), None))
                if code == "ok" and message:
                    await outcome(loan.commit(message, timeout=5))
                self.held[room] -= 1

        tasks = set()
        async for loan in client_at(at, self.cluster.servers).join(topic="jobs", prefix=f"{room}/", concurrency=room, deadline=2):
            self.held[room] += 1
            self.note("loan", room=room, held=self.held[room])
            tasks.add(task := asyncio.create_task(work(loan)))
            task.add_done_callback(tasks.discard)

    async def finish(self):
        self.keeps_loans = True
        for room, n in itertools.product(ROOMS, range(20)):
            await insist(lambda: self.client.send(f"{room}/last{n}", b"job", topic="jobs"))
        await asyncio.sleep(15)
        for room in ROOMS:
            self.note("room", room=room, held=self.held[room])
        winners = {}
        for name, after, body, code in self.appends:
            places = self.places.get(body, set())
            self.note("refused" if code == "WRONG_POSITION" else "append", name=name, after=after, body=body, code=code, places=places)
            winners.setdefault((name, after), []).extend([body] if places else [])
        for (name, after), bodies in winners.items():
            self.note("race", name=name, after=after, winners=bodies)
