"""TLS against real nodes."""

from __future__ import annotations

import os
import shutil
import ssl
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from cluster import PATIENCE, PROGRAM, Cluster

import runnel


def certs(folder: Path, *words: str) -> None:
    subprocess.run([PROGRAM, "certs", *words, "--dir", folder], check=True, stdout=subprocess.DEVNULL)


@pytest.fixture
def secured(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Cluster]:
    certs(tmp_path / "certs", "create", "127.0.0.1")
    # For the nodes and `runnel cluster wait`. The client does not read it.
    monkeypatch.setenv("RUNNEL_TLS", str(tmp_path / "certs/127.0.0.1"))
    with Cluster(tmp_path) as cluster:
        yield cluster


async def test_a_hold_outlasts_a_new_authority_and_a_restart_of_every_node(
    secured: Cluster, tmp_path: Path, clean_loop: None
) -> None:
    authority = tmp_path / "ca.pem"
    shutil.copy(tmp_path / "certs/ca.pem", authority)
    async with runnel.Client(secured.servers, tls=authority, timeout=PATIENCE) as client:
        hold = await client.attach("chat")

        async def converse() -> None:
            body = os.urandom(1 << 20)
            await client.send("chat", body)
            message = await anext(aiter(hold))
            assert message.body == body
            await hold.commit(message.position)

        await converse()
        for step in ("new-authority", "renew", "drop-old-authority"):
            certs(tmp_path / "certs", step)
        shutil.copy(tmp_path / "certs/ca.pem", authority)
        for node in (1, 2, 3):
            secured.kill(node)
            secured.start(node)
            secured.wait()
            await converse()
        authority.write_text("")
        secured.kill(1)
        secured.kill(2)
        secured.start(1)
        secured.start(2)
        await converse()


async def test_a_wrong_set_up_is_named(
    cluster: Cluster, secured: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, clean_loop: None
) -> None:
    ours, address = tmp_path / "certs/ca.pem", secured.servers[0]
    certs(tmp_path / "other", "create", "127.0.0.1")
    (tmp_path / "empty").touch()
    for server, tls, name, words in [
        (address, None, None, "speaks only TLS"),
        (cluster.servers[0], ours, None, "does not speak TLS"),
        (address, tmp_path / "other/ca.pem", None, "not trusted here"),
        (address, True, None, "not trusted here"),
        (address, ours, "other.example", "other.example"),
        (address, tmp_path / "empty", None, "no authority's file"),
    ]:
        with pytest.raises(runnel.Refused, match=words):
            await runnel.Client([server], tls=tls, tls_name=name, timeout=2)
    strict = ssl.create_default_context(cafile=ours)
    strict.verify_flags |= ssl.VERIFY_X509_STRICT
    assert (await runnel.node_status(address, tls=strict, tls_name="localhost")).node == 1
    monkeypatch.setenv("RUNNEL_TLS_CA", str(ours))
    assert (await runnel.node_status(address)).node == 1


async def test_an_intermediate_authority_is_trusted_without_its_root(
    secured: Cluster, tmp_path: Path, clean_loop: None
) -> None:
    for words in (
        "req -x509 -newkey rsa:2048 -nodes -subj /CN=Root -keyout root.key -out root.pem",
        "x509 -in certs/ca.pem -CA root.pem -CAkey root.key -set_serial 1 -out issuing.pem",
    ):
        subprocess.run(["openssl", *words.split()], cwd=tmp_path, check=True, capture_output=True)
    async with runnel.Client(secured.servers, tls=tmp_path / "issuing.pem", timeout=PATIENCE) as client:
        assert (await client.send("chat", "hello")).seq == 1
