"""What can be known of the chart without a kubelet."""

import json
import os
import socket
import subprocess
from pathlib import Path
from typing import Any

import kubernetes_validate
import pytest
import yaml

HERE = Path(__file__).parent
ARCHIVE = "s3://backups/a name: #1"
LEAST = {"image": {"repository": "registry.example.com/runnel"}}
MOST = {
    "image": {"repository": "registry.example.com/runnel", "tag": "7", "pullSecrets": ["registry"]},
    "replicas": 6,
    "zones": False,
    "cpu": 8,
    "storage": {"className": "fast"},
    "nodeSelector": {"pool": "brokers"},
    "tolerations": [{"key": "brokers", "operator": "Exists"}],
    "bucketSecret": "s3",
    "backup": {"archive": ARCHIVE, "keySecret": "backup"},
    "coldHistory": {"prune": True},
}


def helm(words: list[str], values: dict[str, Any]) -> subprocess.CompletedProcess[str]:
    command = ["helm", *words, str(HERE / "runnel"), "--values", "-"]
    return subprocess.run(command, input=json.dumps(values), text=True, capture_output=True, check=False)


def by_name(manifest: str) -> dict[str, Any]:
    return {f"{it['kind']}/{it['metadata']['name']}": it for it in yaml.safe_load_all(manifest) if it}


def render(values: dict[str, Any]) -> dict[str, Any]:
    ended = helm(["template", "--namespace", "brokers", "runnel"], values)
    assert ended.returncode == 0, ended.stderr
    return by_name(ended.stdout)


def job_pod(name: str) -> Any:
    return render(MOST)[f"CronJob/runnel-{name}"]["spec"]["jobTemplate"]["spec"]["template"]


@pytest.mark.parametrize("values", [LEAST, MOST])
def test_it_passes_the_linter_and_the_schemas(values: dict[str, Any]) -> None:
    ended = helm(["lint", "--strict"], values)
    assert ended.returncode == 0, ended.stdout
    objects = render(values).values()
    assert len(objects) == (4 if values is LEAST else 7)
    for version in ("1.31", "1.37"):
        for it in objects:
            kubernetes_validate.validate(it, version, strict=True)


def test_its_defaults_are_the_plain_manifest_whose_start_and_stop_other_tests_run() -> None:
    plain = by_name((HERE.parent / "kubernetes.yaml").read_text())
    # This only lets `kubectl apply` change an earlier manifest's object.
    del plain["StatefulSet/runnel"]["spec"]["updateStrategy"]["rollingUpdate"]
    assert render(LEAST) == plain


@pytest.mark.parametrize(
    ("values", "words"),
    [
        ({}, "image.repository"),
        ({**LEAST, "replicas": 2}, "replicas"),
        ({**LEAST, "backups": {"archive": ARCHIVE}}, "backups"),
        ({**LEAST, "backup": {"archive": "/tmp/gone-with-the-pod"}}, "archive"),
    ],
)
def test_bad_values_are_refused_by_name(values: dict[str, Any], words: str) -> None:
    ended = helm(["template", "runnel"], values)
    assert ended.returncode != 0
    assert words in ended.stderr


def test_no_service_or_budget_takes_a_job_for_a_node() -> None:
    selector = render(MOST)["PodDisruptionBudget/runnel"]["spec"]["selector"]["matchLabels"]
    assert not selector.items() <= job_pod("backup")["metadata"]["labels"].items()


def test_the_jobs_commands_run(tmp_path: Path) -> None:
    """A folder stands in for the archive's bucket."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    program = os.environ["RUNNEL"]

    def run(*words: str) -> subprocess.CompletedProcess[str]:
        command = [program, *(str(tmp_path / "archive") if it == ARCHIVE else it for it in words)]
        return subprocess.run(
            command, env={"RUNNEL_SERVERS": address}, text=True, capture_output=True, check=False
        )

    with subprocess.Popen([program, "serve", "--listen", address, "--data", tmp_path / "data"]) as node:
        try:
            run("cluster", "init", "--deadline", "60s").check_returncode()
            run("send", "chat", "hello", "--deadline", "60s").check_returncode()
            for name in ("backup", "prune-backups"):
                run(*job_pod(name)["spec"]["containers"][0]["args"]).check_returncode()
            assert json.loads(run("backup", "list", "--json", ARCHIVE).stdout)["state"] == "complete"
            assert "has no bucket" in run(*job_pod("prune-bucket")["spec"]["containers"][0]["args"]).stderr
        finally:
            node.kill()
