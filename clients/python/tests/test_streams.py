"""Streams over HTTP as others see them: a page in headless Chromium, and a validator of OpenAPI."""

from __future__ import annotations

import contextlib
import functools
import http.server
import json
import os
import shutil
import threading
from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from typing import Any

import pytest
from cluster import ROOT, until
from openapi_schema_validator import OAS31Validator
from openapi_spec_validator import OpenAPIV31SpecValidator
from playwright.async_api import BrowserContext, Page, Route, async_playwright, expect
from test_console import QUIET
from test_console_access import BODY, Node, node

__all__ = ["node"]

OWN = "--send --consume --channel alice/chat"
STOPPED = "This tab has stopped."
PAGE = """<!doctype html><script type="module">
const { node, channel, token } = Object.fromEntries(new URLSearchParams(location.search));
const show = (text) => (document.body.appendChild(document.createElement("p")).textContent = text);
%s
window.send = send;
</script>"""


@pytest.fixture
def site(tmp_path: Path) -> Iterator[str]:
    """The documents' page, on an origin that is neither the node's nor a loopback one."""
    example = (ROOT / "docs/build/http.md").read_text().split("```js\n")[1].split("```")[0]
    (tmp_path / "site").mkdir()
    (tmp_path / "site/index.html").write_text(PAGE % example)
    files = functools.partial(http.server.SimpleHTTPRequestHandler, directory=tmp_path / "site")
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), files) as server:
        threading.Thread(target=server.serve_forever).start()
        yield f"http://app.test:{server.server_port}"
        server.shutdown()


@pytest.fixture
async def browser() -> AsyncIterator[BrowserContext]:
    chromium = os.environ.get("CHROMIUM") or shutil.which("chromium")
    assert chromium, "install Chromium, or name it in CHROMIUM"
    flags = [*QUIET, "--no-proxy-server", "--host-resolver-rules=MAP app.test 127.0.0.1"]
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=chromium, args=flags)
        yield await browser.new_context(ignore_https_errors=True)
        await browser.close()


async def test_a_page_of_another_origin_holds_its_one_channel(
    site: str, browser: BrowserContext, tmp_path: Path
) -> None:
    node = Node(tmp_path)
    token, base = node.token(OWN), f"https://127.0.0.1:{node.http}"

    async def open_tab(channel: str) -> Page:
        page = await browser.new_page()
        await page.goto(f"{site}/?node={base}&channel={channel}&token={token}")
        return page

    async def shows(page: Page, *texts: str) -> None:
        await expect(page.locator("p")).to_have_text(list(texts))

    def is_committed() -> bool:
        return not json.loads(node.call("channel inspect alice/chat --json"))["groups"][0]["unread"]

    # Each start of the node sends one more message.
    async with node.running():
        first = await open_tab("alice/chat")
        await shows(first, BODY)
        await first.evaluate("send('Hello')")
        await shows(first, BODY, "Hello")
        await until(is_committed)
    async with node.running():
        await shows(first, BODY, "Hello", BODY)
        await until(is_committed)
        second = await open_tab("alice/chat")
        await shows(first, BODY, "Hello", BODY, STOPPED)

        # These headers need a preflight.
        post = """([url, token]) => fetch(url, {
            method: "POST", body: "1", headers: { Authorization: `Bearer ${token}`, "Stream-Seq": "a" },
        }).then((answer) => [answer.status, answer.headers.has("Stream-Next-Offset")])"""
        assert await first.evaluate(post, [f"{base}/v1/topics/default/alice/chat", token]) == [204, True]
        assert await first.evaluate(post, [f"{base}/v1/topics/default/alice/chat2", token]) == [403, False]
        await shows(second, "1")
        await shows(first, BODY, "Hello", BODY, STOPPED)

        node.call("send bob/chat private")
        third = await open_tab("bob/chat")
        await shows(third, STOPPED)
        assert await third.evaluate("send('Hello').then((answer) => answer.status)") == 403


async def test_a_repeat_of_a_page_s_first_read_displaces_no_newer_tab(
    site: str, browser: BrowserContext, tmp_path: Path
) -> None:
    node = Node(tmp_path)
    url = f"{site}/?node=https://127.0.0.1:{node.http}&channel=alice/chat&token={node.token(OWN)}"
    async with node.running():
        first, second = await browser.new_page(), await browser.new_page()
        async with first.expect_request(lambda request: "live=sse" in request.url) as read:
            await first.goto(url)
        await expect(first.locator("p")).to_have_text([BODY])
        await second.goto(url)
        await first.get_by_text(STOPPED).wait_for()
        repeat = "(url) => fetch(url).then((answer) => answer.status)"
        assert await first.evaluate(repeat, (await read.value).url) == 409


async def test_the_page_outlasts_prerendering_a_proxy_s_errors_and_the_end_of_its_hold(
    site: str, browser: BrowserContext, tmp_path: Path
) -> None:
    node, page = Node(tmp_path), await browser.new_page()
    token, base = node.token(OWN), f"https://127.0.0.1:{node.http}"
    statuses: list[int] = []

    async def proxy(route: Route) -> None:
        if await page.evaluate("document.prerendering"):
            await route.fulfill(status=403, json={"code": "FORBIDDEN"})
        elif statuses:
            await route.fulfill(status=statuses.pop(), body="no node")
        else:
            await route.continue_()

    await page.add_init_script(
        "Object.defineProperty(document, 'prerendering', { get: () => !window.isOpen })"
    )
    await page.route(f"{base}/**", proxy)
    async with node.running():
        await page.goto(f"{site}/?node={base}&channel=alice/chat&token={token}")
        async with page.expect_request(lambda request: "call=commit" in request.url) as commit:
            await page.evaluate(
                "window.isOpen = true; document.dispatchEvent(new Event('prerenderingchange'))"
            )
        await (await commit.value).response()
        statuses += [502, 404, 502]
    async with node.running():
        async with page.expect_request(lambda it: "call=commit" in it.url and not statuses) as commit:
            await expect(page.locator("p")).to_have_text([BODY, BODY])
        await (await commit.value).response()
        # This is how a hold lapses in a long outage.
        detach = (await commit.value).url.replace("call=commit", "call=detach")
        assert (await page.request.post(detach)).status == 204
        node.call("send alice/chat last")
        await expect(page.locator("p")).to_have_text([BODY, BODY, "last"])


async def test_the_description_is_valid_and_answers_are_as_it_says(node: Node) -> None:
    api = json.loads(node.ask("GET /v1/openapi.json", None)[1])
    OpenAPIV31SpecValidator(api).validate()
    token = node.token("--admin --topic *")

    def ask(method: str, query: str, status: int, schema: str = "", body: str = "", **headers: str) -> Any:
        with contextlib.closing(node.connect()) as connection:
            headers = {name.replace("_", "-"): value for name, value in headers.items()}
            headers |= {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
            connection.request(method, f"/v1/topics/default/new?{query}", body, headers)
            response = connection.getresponse()
            text = response.read()
        assert response.status == status, text
        responses = api["paths"]["/v1/topics/{topic}/{channel}"][method.lower()]["responses"]
        said = responses["4XX" if status // 100 == 4 else str(status)]
        said = api["components"]["responses"].get(said.get("$ref", "").rpartition("/")[2], said)
        own = {name.lower() for name in response.headers if name.lower().startswith(("stream-", "producer-"))}
        assert own <= {name.lower() for name in said.get("headers", {})}
        if not schema:
            return None
        value = json.loads(text)
        for shape in [said["content"]["application/json"]["schema"], api["components"]["schemas"][schema]]:
            OAS31Validator({**shape, "components": api["components"]}).validate(value)
        return value

    producer = {"Producer_Id": "p", "Producer_Epoch": "0"}
    ask("GET", "call=inspect", 200, "Channel")
    ask("PUT", "", 201, Stream_TTL="60")
    ask("POST", "", 200, body="[1, 2]", Producer_Seq="0", **producer)
    ask("POST", "", 409, "Problem", "3", Producer_Seq="99", **producer)
    ask(
        "POST",
        "format=messages",
        204,
        body='[{"body_base64": "/w==", "headers": [{"name": "a", "value": "b"}]}]',
    )
    ask("HEAD", "", 200)
    assert len(ask("GET", "format=messages&live=long-poll", 200, "Messages")) == 3
    hold = ask("POST", "call=attach", 200, "Hold")["hold"]
    ask("POST", f"call=fail&hold={hold}", 200, "Paused")
    ask("POST", "call=suspend&for=ever", 200, "Paused")
    ask("POST", "", 204, Stream_Closed="true")
    channel = ask("GET", "call=inspect", 200, "Channel")
    assert channel.keys() == api["components"]["schemas"]["Channel"]["properties"].keys()
    assert (channel["content_type"], channel["ttl"], channel["closed"]) == ("application/json", 60_000, True)
    ask("DELETE", "force=true", 204)
