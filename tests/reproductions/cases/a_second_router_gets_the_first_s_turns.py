"""One FastAPI application has routers for two topics. A dependency of each sends through `request.state.turns`."""
# ROUTERS=1 is the control. FASTAPI_PATH names a site-packages folder with fastapi and httpx, if this Python lacks them.
import asyncio, os, sys

import runnel
from cluster import Cluster
from runnel.turns import Turns
from verdict import judge, require

sys.path.append(os.environ.get("FASTAPI_PATH", ""))
try:
    from fastapi import Depends, FastAPI, Request
    from fastapi.testclient import TestClient
    from runnel.turns.fastapi import router
except (ImportError, RuntimeError) as error:
    require(False, f"This needs fastapi and httpx. Set FASTAPI_PATH. {error}")

TOPICS = ["support", "billing"][: int(os.environ.get("ROUTERS", 2))]
cluster = Cluster(3, shards=1)


async def greet(request: Request):
    await request.state.turns.send(request.path_params["conversation"], "greeting", id="greeting")


async def contents(topic):
    async with runnel.Client(cluster.servers) as client:
        return [turn["content"] for turn in await (await Turns.open(client, topic)).read("42")]

app = FastAPI()
for topic in TOPICS:
    routes = router(None, authorize="everybody", topic=topic, connect=lambda: runnel.Client(cluster.servers))
    app.include_router(routes, prefix=f"/{topic}", dependencies=[Depends(greet)])
with TestClient(app) as page:
    for topic in TOPICS:
        require(page.post(f"/{topic}/42/messages", json={"content": topic}).status_code == 202, "The message was refused.")
seen = {topic: asyncio.run(contents(topic)) for topic in TOPICS}
judge(all(seen[topic] == ["greeting", topic] for topic in TOPICS), f"The conversations have {seen}.")
