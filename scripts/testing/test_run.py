"""A runner that lost a failure would make every suite worthless, so it has tests of its own."""

import subprocess
import sys
from pathlib import Path

import pytest
from run import Run, with_preparations
from suites import PREPARATIONS, SUITES, Step


def carry_out(folder: Path, *steps: Step, cores: float = 4) -> Run:
    run = Run(list(steps), cores, folder)
    run.carry_out()
    return run


def test_it_goes_on_after_a_failure_and_shows_it_last(
    tmp_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    run = carry_out(
        tmp_path,
        Step("bad", "echo the reason; false | cat; echo too far", cores=4),
        Step("killed", "kill -9 $$", cores=4),
        Step("good", "true", cores=4, after=("bad", "absent")),
        Step("dependent", "true", needs=("bad",)),
    )
    verdicts = {name: result.verdict for name, result in run.results.items()}
    assert verdicts == {"bad": "FAILED", "killed": "FAILED", "good": "passed", "dependent": "not run"}
    capsys.readouterr()
    assert not run.report()
    report = capsys.readouterr().out
    assert "the reason" in report and "too far" not in report and "bad, killed, dependent." in report


def test_steps_run_side_by_side_only_while_their_cores_fit(tmp_path: Path) -> None:
    def meet(name: str, other: str) -> Step:
        wait = f"for _ in $(seq 600); do [[ -e {other} ]] && exit; sleep 0.1; done; false"
        return Step(name, f"cd '{tmp_path}'; touch {name}; {wait}", cores=2)

    run = carry_out(tmp_path, meet("left", "right"), meet("right", "left"), Step("huge", "true", cores=9))
    assert run.report()
    ends = [run.results[name].started + run.results[name].seconds for name in ("left", "right")]
    assert run.results["huge"].started >= max(ends)


def test_a_suite_brings_what_it_needs_and_nothing_else() -> None:
    steps = with_preparations([suite for suite in SUITES if suite.name == "monitoring"])
    assert [step.name for step in steps] == ["system", "build", "monitoring"]
    assert steps[0].command == "scripts/needs promtool" and set(steps[2].needs) == {"system", "build"}


def test_every_step_has_its_own_name_and_names_only_earlier_ones() -> None:
    earlier: set[str] = set()
    for step in PREPARATIONS + SUITES:
        assert step.name not in earlier and earlier >= set(step.after)
        assert set(step.needs) <= earlier & {preparation.name for preparation in PREPARATIONS}
        earlier.add(step.name)


def test_an_unknown_suite_is_refused() -> None:
    command = [sys.executable, str(Path(__file__).with_name("run.py")), "pyton"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 2 and "there is no suite pyton" in result.stderr
