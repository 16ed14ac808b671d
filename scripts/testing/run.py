"""Runs the suites side by side, as far as the cores allow. Failures are shown again at the end."""

import argparse
import contextlib
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from dataclasses import dataclass, replace
from pathlib import Path

from suites import PREPARATIONS, SUITES, USABLE_CORES, Step

TARGET = Path(os.environ.get("CARGO_TARGET_DIR", "target")).resolve()
FAILURE_LINES = 200
# A panic's place and message. The logs of a test's nodes can push them out of the last lines.
PANIC = re.compile(r"^thread .* panicked at .*\n.{0,900}", re.MULTILINE)
MAX_PANICS = 5
# The kernel takes a core from an idle-class process at once, while a nice one may finish its time slice.
BACKGROUND = ["chrt", "--idle", "0"] if shutil.which("chrt") else ["nice", "-n", "19"]


@dataclass(frozen=True)
class Result:
    verdict: str
    started: float = 0
    seconds: float = 0
    cpu_seconds: float = 0

    @property
    def has_passed(self) -> bool:
        return self.verdict == "passed"


def with_preparations(suites: list[Step], preparations: list[Step] = PREPARATIONS) -> list[Step]:
    """Puts what the suites need before them. One step installs all system packages, since apt has a lock."""
    programs = sorted({program for suite in suites for program in suite.system})
    system = Step("system", f"scripts/needs {' '.join(programs)}")
    suites = [replace(suite, needs=(*suite.needs, "system")) if suite.system else suite for suite in suites]
    needed = {name for suite in suites for name in suite.needs}
    return [step for step in (system, *preparations) if step.name in needed] + suites


class Run:
    def __init__(self, steps: list[Step], cores: float, logs: Path) -> None:
        self._steps, self._cores, self._logs = steps, cores, logs
        self._began = time.monotonic()
        self._waiting = list(steps)
        self._running: dict[int, tuple[Step, subprocess.Popen[bytes], float]] = {}
        self.results: dict[str, Result] = {}

    def carry_out(self) -> None:
        self._logs.mkdir(parents=True, exist_ok=True)
        try:
            self._start_what_can()
            while self._running:
                self._await_one()
                self._start_what_can()
        finally:
            for pid, (step, _, _) in self._running.items():
                with contextlib.suppress(OSError):
                    (os.killpg if step.cores else os.kill)(pid, signal.SIGTERM)

    def report(self) -> bool:
        """Prints the end of each failure, a table of all steps and the panics. Says whether all passed."""
        results = [(step, self.results.get(step.name, Result("unfinished"))) for step in self._steps]
        running = [step for step, _, _ in self._running.values()]
        for step, result in results:
            if result.verdict == "FAILED" or step in running:
                print(f"\n======== {step.name} {result.verdict}. The end of {self._log(step)}:")
                print(*self.output(step).splitlines()[-FAILURE_LINES:], sep="\n")
        print(f"\n{'step':<18}{'result':<12}{'start':>7}{'wall':>7}{'CPU':>7}")
        for step, result in results:
            times = "".join(f"{clock(it):>7}" for it in (result.started, result.seconds, result.cpu_seconds))
            print(f"{step.name:<18}{result.verdict:<12}{times if result.seconds else ''}".rstrip())
        for step, result in results:
            if result.verdict == "FAILED":
                print("", *PANIC.findall(self.output(step))[-MAX_PANICS:], sep="\n")
        bad = [step.name for step, result in results if not result.has_passed]
        outcome = f"These did not pass: {', '.join(bad)}." if bad else "All passed."
        print(f"\n{outcome} It took {clock(self._now())} on {self._cores} cores.")
        return not bad

    def output(self, step: Step) -> str:
        log = self._log(step)
        return log.read_text(errors="replace") if log.exists() else ""

    def _start_what_can(self) -> None:
        for step in list(self._waiting):
            unfinished = {it.name for it in self._steps} - self.results.keys()
            if unfinished.intersection(step.needs + step.after):
                continue
            claimed = sum(it.cores for it, _, _ in self._running.values())
            if not all(self.results[name].has_passed for name in step.needs):
                self._waiting.remove(step)
                self.results[step.name] = Result("not run")
            elif not step.cores or not claimed or claimed + step.cores <= self._cores:
                self._waiting.remove(step)
                self._start(step)

    def _start(self, step: Step) -> None:
        print(f"[{clock(self._now())}] {step.name} has started, and writes to {self._log(step)}", flush=True)
        command = [
            *(BACKGROUND if step.in_background else []),
            "bash",
            "-euo",
            "pipefail",
            "-c",
            step.command,
        ]
        with self._log(step).open("wb") as log:
            # Linux shares the CPU among sessions first. In one session, the suites would dilute each
            # other's claim against whatever else runs. The other steps keep the terminal, for `sudo`.
            process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=step.cores > 0
            )
        self._running[process.pid] = step, process, self._now()

    def _await_one(self) -> None:
        pid, status, usage = os.wait4(-1, 0)
        # The first process of a container inherits orphans.
        if pid not in self._running:
            return
        step, process, started = self._running.pop(pid)
        process.returncode = os.waitstatus_to_exitcode(status)
        verdict = "FAILED" if process.returncode else "passed"
        result = Result(verdict, started, self._now() - started, usage.ru_utime + usage.ru_stime)
        self.results[step.name] = result
        print(f"\n======== [{clock(self._now())}] {step.name} {verdict} after {clock(result.seconds)}")
        print(self.output(step), flush=True)

    def _now(self) -> float:
        return time.monotonic() - self._began

    def _log(self, step: Step) -> Path:
        return self._logs / f"{step.name}.log"


def clock(seconds: float) -> str:
    return f"{int(seconds) // 60}:{int(seconds) % 60:02}"


def run_and_report(run: Run) -> None:
    """Exits with the run's verdict. A signal stops the run, which is then reported as far as it has come."""
    for number in (signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda number, _: sys.exit(128 + number))
    try:
        run.carry_out()
    finally:
        has_passed = run.report()
    sys.exit(0 if has_passed else 1)


def main() -> None:
    names = [suite.name for suite in SUITES]
    parser = argparse.ArgumentParser("scripts/test", description=__doc__)
    choices = f"{', '.join(names)}. The default is all. `quick`, by itself, runs only the fast Rust tests."
    parser.add_argument("suites", nargs="*", metavar="SUITE", help=choices)
    chosen = parser.parse_args().suites or names
    if unknown := [name for name in chosen if name not in names]:
        parser.error(f"there is no suite {', '.join(unknown)}. The suites are {choices}")

    os.environ["RUNNEL"] = str(TARGET / "debug/runnel")
    os.environ["PATH"] += f":/usr/sbin:/sbin:{TARGET}/tools/usr/bin"
    steps = with_preparations([it for it in SUITES if it.name in chosen])
    run_and_report(Run(steps, USABLE_CORES, TARGET / "test-logs"))


if __name__ == "__main__":
    main()
