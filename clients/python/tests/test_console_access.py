"""Every HTTP route of a node with TLS, asked with every kind of token, and signing in to the console."""

from __future__ import annotations

import contextlib
import http.client
import json
import re
import ssl
import subprocess
from collections.abc import AsyncIterator
from pathlib import Path

import pytest
from cluster import PATIENCE, PROGRAM, ROOT, free_ports, until
from playwright.async_api import Page, expect
from test_console import card, page

__all__ = ["page"]

ADMIN = "--admin --topic *"
BODY = "a-private-body"
OPEN = ["GET /healthz", "GET /readyz", "GET /", "GET /console/main.js", "GET /v1/openapi.json"]
# These go by a channel's rights, and the Rust tests of streams, calls and batches try them.
STREAMS = {"/v1/stream/{*channel}", "/v1/topics/{topic}/{*channel}", "/v1/batch"}
NAMED = "?topic=default&name=alice/chat"
GUARDED = ["GET /metrics", "GET /api/cluster", "POST /api/skip", "POST /api/resume", "POST /api/suspend"]
GUARDED += [f"GET /api/{route}{NAMED}" for route in ["search", "channel", "turns", "messages"]]


class Node:
    def __init__(self, folder: Path) -> None:
        self.folder, (self.port, self.http) = folder, free_ports(2)
        self.position = ""
        self.run("certs create 127.0.0.1")
        self.run("token add-key")

    def run(self, words: str) -> str:
        return subprocess.check_output([PROGRAM, *words.split()], cwd=self.folder, text=True).strip()

    def call(self, words: str) -> str:
        return self.run(f"{words} -s 127.0.0.1:{self.port} --tls certs/127.0.0.1 --deadline 60s")

    def token(self, grants: str) -> str:
        return self.run(f"token create somebody {grants}")

    def connect(self) -> http.client.HTTPSConnection:
        trust = ssl.create_default_context(cafile=self.folder / "certs/ca.pem")
        return http.client.HTTPSConnection("127.0.0.1", self.http, context=trust, timeout=PATIENCE)

    def ask(self, route: str, token: str | None) -> tuple[int, str]:
        with contextlib.closing(self.connect()) as connection:
            return ask(connection, route, token, self.position)

    def is_suspended(self) -> bool:
        group = json.loads(self.call("channel inspect alice/chat --json"))["groups"][0]
        return group["paused"]["suspended_until"] is not None

    @contextlib.asynccontextmanager
    async def running(self, *flags: str) -> AsyncIterator[Node]:
        words = f"serve --data data --listen 127.0.0.1:{self.port} --http 127.0.0.1:{self.http} --shards 2"
        words += " --tls certs/127.0.0.1 --token-keys token-keys.json --log-format json"
        is_new = not (self.folder / "data").exists()
        with open(self.folder / "log", "ab") as log:
            process = subprocess.Popen([PROGRAM, *words.split(), *flags], cwd=self.folder, stderr=log)
        try:
            if is_new:
                self.call("cluster init")
            self.position = self.call(f"send alice/chat {BODY}")
            await until(lambda: self.ask("GET /readyz", None)[0] == 200)
            yield self
        finally:
            process.kill()
            process.wait()


def ask(
    connection: http.client.HTTPConnection, route: str, token: str | None, skipped: str = ""
) -> tuple[int, str]:
    method, path = route.split()
    headers = {"Runnel-Console": "1", "Content-Type": "application/json"}
    headers |= {} if token is None else {"Authorization": f"Bearer {token}"}
    fields = {"topic": "default", "name": "alice/chat"} | (
        {"message": skipped} if path == "/api/skip" else {}
    )
    order = json.dumps(fields) if method == "POST" else None
    connection.request(method, path, order, headers)
    response = connection.getresponse()
    return response.status, response.read().decode()


@pytest.fixture
async def node(tmp_path: Path) -> AsyncIterator[Node]:
    async with Node(tmp_path).running() as node:
        yield node


def test_no_route_is_left_out_here() -> None:
    sources = "".join(file.read_text() for file in (ROOT / "crates/http/src").rglob("*.rs"))
    tried = {route.split()[1].split("?")[0] for route in OPEN + GUARDED} | STREAMS
    assert tried >= set(re.findall(r'\.route\(\s*"([^"]+)"', sources)) > {"/metrics"}


async def test_only_an_admin_of_everything_gets_past_the_probes_and_the_page(node: Node) -> None:
    admin, expired = node.token(ADMIN), node.token(f"{ADMIN} --expires 1s")
    await until(lambda: node.ask("GET /metrics", expired)[0] != 200)
    node.run("token add-key --signing-key other.pem --token-keys other.json")
    modest = node.token("--consume --prefix bob/")
    refused = {
        None: 401,
        "nonsense": 401,
        expired: 401,
        node.token(f"{ADMIN} --signing-key other.pem"): 401,
        f"{admin.rpartition('.')[0]}.{modest.rpartition('.')[2]}": 401,
        f"{admin.rpartition('.')[0]}.": 401,
        modest: 403,
        node.token(f"{ADMIN} --prefix bob/"): 403,
        node.token(f"{ADMIN} --prefix alice/"): 403,
        node.token("--admin --topic default"): 403,
        node.token("--send --consume --topic *"): 403,
    }
    # What an admin has just been told must not be told again to others.
    assert BODY in node.ask(GUARDED[-1], admin)[1]
    for token, status in refused.items():
        assert [node.ask(route, token)[0] for route in OPEN] == [200] * len(OPEN)
        for route in GUARDED:
            answered, text = node.ask(route, token)
            assert (answered, list(json.loads(text))) == (status, ["code", "error"]), (route, token)
    assert not node.is_suspended()
    assert [node.ask(route, admin)[0] for route in GUARDED] == [200] * len(GUARDED)
    assert node.is_suspended()

    log = (node.folder / "log").read_text()
    assert '"channel":"alice/chat","by":"somebody"' in log
    assert BODY not in log
    assert not any(token.split(".")[1] in log for token in [admin, *refused] if token and "." in token)


async def test_a_withdrawn_key_ends_an_open_connection_and_plain_http_gets_nothing(node: Node) -> None:
    admin, key = node.token(ADMIN), node.run("token keys").split()[-1]
    with contextlib.closing(node.connect()) as connection:
        assert ask(connection, "GET /api/cluster", admin)[0] == 200
        node.run("token add-key --signing-key next.pem")
        node.run(f"token remove-key -- {key}")
        await until(lambda: ask(connection, "GET /api/cluster", admin)[0] == 401)
    plain = http.client.HTTPConnection("127.0.0.1", node.http, timeout=PATIENCE)
    with contextlib.closing(plain), pytest.raises((OSError, http.client.HTTPException)):
        ask(plain, "GET /healthz", None)


async def test_open_metrics_open_nothing_else(tmp_path: Path) -> None:
    async with Node(tmp_path).running("--open-metrics") as node:
        assert [node.ask(route, None)[0] for route in GUARDED] == [200] + [401] * (len(GUARDED) - 1)


async def sign_in(page: Page, token: str) -> None:
    await page.get_by_label("Token").fill(token)
    await page.get_by_role("button", name="Sign in").click()


async def test_a_bad_token_gets_its_reason_and_never_locks_the_form(page: Page, node: Node) -> None:
    await page.goto(f"https://127.0.0.1:{node.http}/")
    for token, reason in [("   ", "blank space"), ("пароль", "not a token"), ("x" * 500_000, "too long")]:
        await sign_in(page, token)
        await expect(page.get_by_role("alert")).to_contain_text(reason)
        assert await page.evaluate("sessionStorage.length") == 0
    await sign_in(page, "x" * 8192)
    await expect(page.get_by_role("alert")).to_contain_text("token")
    await expect(page.get_by_label("Token")).to_be_focused()

    # A proxy may refuse what the node would take.
    await page.route("**/api/cluster?*", lambda route: route.fulfill(status=400, body="<h1>Too large</h1>"))
    await sign_in(page, "x" * 8192)
    await expect(page.get_by_role("alert")).to_contain_text("the answer was 400")
    await page.get_by_role("button", name="Sign out").click()
    await page.unroute("**/api/cluster?*")

    admin = node.token(ADMIN)
    await sign_in(page, f"\ufeff {admin[:40]} \u200b{admin[40:]} ")
    await expect(card(page, "Nodes")).to_be_visible()


async def test_the_page_asks_for_a_token_and_forgets_it(page: Page, node: Node) -> None:
    await page.goto(f"https://127.0.0.1:{node.http}/#channel{NAMED}")
    await sign_in(page, node.token("--consume"))
    await expect(page.get_by_role("alert")).to_contain_text("admin")
    await sign_in(page, node.token(ADMIN))
    await expect(card(page, "Messages")).to_contain_text(BODY)
    await page.reload()
    await expect(card(page, "Messages")).to_contain_text(BODY)
    await page.get_by_role("button", name="Sign out").click()
    await expect(page.get_by_label("Token")).to_be_visible()
    assert BODY not in await page.content()
    assert await page.evaluate("sessionStorage.length + localStorage.length + document.cookie.length") == 0
