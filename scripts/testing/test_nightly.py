"""The nightly run must leave no check out, and must notice an open case that passes."""

import shlex
import signal
import subprocess
from pathlib import Path

import pytest
from nightly import FUZZERS, OWN_PREPARATIONS, ROOT, Options, parse, plan, stop_below
from run import with_preparations
from suites import PREPARATIONS

CASES = ROOT / "tests/reproductions"


def words(options: Options, part: str, free_gib: float = 100) -> list[str]:
    return next(shlex.split(step.command) for step in plan(options, free_gib) if step.name == part)


@pytest.mark.parametrize(
    ("part", "files"), [("cases", "tests/reproductions/cases/*.py"), ("mutants", "scripts/mutants.d/*.toml")]
)
def test_the_slices_have_every_check_once(part: str, files: str) -> None:
    names = {path.stem.replace("_", "-") for path in ROOT.glob(files)} - set(FUZZERS)
    sliced = [word for k in (1, 2, 3) for word in words(Options(slice=(k, 3)), part) if word in names]
    assert len(names) > 500
    assert sorted(sliced) == sorted(names)


def test_every_preparation_exists_and_only_the_needed_ones_run() -> None:
    def steps(*arguments: str) -> set[str]:
        planned = with_preparations(plan(parse(arguments), 100), [*OWN_PREPARATIONS, *PREPARATIONS])
        assert {name for step in planned for name in step.needs} <= {step.name for step in planned}
        return {step.name for step in planned}

    assert steps() >= {"cases", "fuzzers", "promises", "mutants", "release", "build-a6452b6b"}
    assert steps("mutants") == {"system", "mutants"}
    assert steps("cases", "mutants", "--match", "no-such-check") == set()
    assert not steps("cases", "--match", "bit-flip", "--program", "/bin/sh") & {"release", "build-a6452b6b"}


@pytest.mark.parametrize(("free_gib", "jobs"), [(100, "8"), (18, "2"), (6, "1")])
def test_mutants_get_as_many_copies_as_fit(free_gib: float, jobs: str) -> None:
    command = words(Options(jobs=8, keep_free=5), "mutants", free_gib)
    assert command[command.index("--jobs") + 1] == jobs


def test_a_disk_that_fills_stops_the_run() -> None:
    before = signal.signal(signal.SIGTERM, signal.default_int_handler)
    readings = [4.0, 6.0]
    try:
        with pytest.raises(KeyboardInterrupt):
            stop_below(5, readings.pop)
    finally:
        signal.signal(signal.SIGTERM, before)
    assert not readings


def test_an_open_case_that_passes_is_named_and_fails_a_strict_run(tmp_path: Path) -> None:
    lists = {"expected-failures": "mended\nrare", "expected-failures-nightly": "heavy", "by-chance": "rare"}
    for name, text in lists.items():
        (tmp_path / f"{name}.txt").write_text(text)
    for name in ("assumptions", "sole-tests"):
        (tmp_path / f"{name}.txt").touch()
    (tmp_path / "suite").write_text((CASES / "suite").read_text())

    def run(*arguments: str) -> tuple[int, bool]:
        command = ["python3", str(tmp_path / "suite"), *arguments]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        return result.returncode, "list mended," in result.stdout

    assert run("--runner", "true") == (0, True)
    assert run("--runner", "true", "--strict") == (1, True)
    assert run("--runner", "true", "--strict", "rare") == (0, False)
    assert run("--runner", "false", "--strict") == (0, False)
    assert run("--runner", "false", "--strict", "heavy") == (0, False)
    assert run("--runner", "true", "--strict", "heavy") == (1, False)
