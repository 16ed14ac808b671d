"""Runs every reproduction, the fuzzers, new cases of the properties, the promises and every mutant."""

import argparse
import fcntl
import os
import re
import shlex
import shutil
import signal
import sys
import threading
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

from run import TARGET, Run, run_and_report, with_preparations
from suites import CARGO_TEST, CORES, NAMESPACES, PREPARATIONS, Step

ROOT = Path(__file__).resolve().parents[2]
FOLDER = TARGET / "nightly"
GIB = 1 << 30
CORES_PER_JOB = 4
# The size of a scratch copy in which mutants are built.
GIB_PER_MUTANT_JOB = 6
PARTS = ("cases", "fuzzers", "properties", "promises", "mutants")
FUZZERS = ("fuzz-http", "fuzz-native")
# The slowest case needs this many seconds.
CASE_LIMIT = 1500
# Some cases let these builds write the data that they open.
EARLIER_BUILDS = {
    "OLD_RUNNEL": "a6452b6b",
    "OLDER_RUNNEL": "4c8de10f",
    "EARLIER": "38686322",
    "FORMAT_7_BUILD": "34fe1255",
}
# The lines of a part's output that the summary repeats.
VERDICT = re.compile(
    r"^(?:Reproductions:|FAILED |\d+ of \d+ mutants |\S+ (?:failed|passed unexpectedly|not set up) \().*",
    re.MULTILINE,
)

OWN_PREPARATIONS = [
    Step("release", "cargo build --release --locked --package runnel"),
    *(Step(f"build-{it}", f"tests/previous-release/build {it}") for it in EARLIER_BUILDS.values()),
    Step("compat-env", "cd tests/compat && npm ci --ignore-scripts --include=dev --no-audit --no-fund"),
    Step(
        "cases-env",
        f"cmp -s tests/reproductions/environment.yml {FOLDER}/env/installed || {{"
        f" micromamba create --quiet --yes --prefix {FOLDER}/env --file tests/reproductions/environment.yml"
        f" && cp tests/reproductions/environment.yml {FOLDER}/env/installed; }}",
    ),
]


@dataclass(frozen=True)
class Options:
    parts: Sequence[str] = PARTS
    jobs: int = max(1, CORES // CORES_PER_JOB)
    match: Sequence[str] = ("*",)
    slice: tuple[int, int] = (1, 1)
    fuzz_seconds: int = 900
    keep_free: float = 5
    program: str | None = None


def chosen(names: Sequence[str], options: Options) -> list[str]:
    """The names that match a pattern and belong to the slice."""
    number, count = options.slice
    return sorted(name for name in names if any(map(Path(name).match, options.match)))[number - 1 :: count]


def plan(options: Options, free_gib: float) -> list[Step]:
    """The chosen parts that have something to run. Each claims all cores, since their checks judge waits."""
    files = {path.stem.replace("_", "-"): path for path in ROOT.glob("tests/reproductions/cases/*.py")}
    cases = chosen([name for name in files if name not in FUZZERS], options)
    sources = "".join(files[name].read_text() for name in cases)
    builds = [f"build-{commit}" for variable, commit in EARLIER_BUILDS.items() if variable in sources]
    mutants = chosen([path.stem for path in ROOT.glob("scripts/mutants.d/*.toml")], options)
    mutant_jobs = max(1, min(options.jobs, int((free_gib - options.keep_free) // GIB_PER_MUTANT_JOB)))
    clients = (*(() if options.program else ("release",)), "python-env", "typescript-build")
    suite = f"tests/reproductions/suite --strict --jobs {options.jobs}"
    steps = [
        Step(
            "cases",
            f"LIMIT={CASE_LIMIT} {suite} --logs {FOLDER}/logs/cases {shlex.join(cases)}",
            (*clients, "adapters-env", "go-build", "compat-env", "cases-env", *builds),
            ("chromium", "curl", "openssl", "weed", *NAMESPACES),
        ),
        Step(
            "fuzzers",
            f"FUZZ_SECONDS={options.fuzz_seconds} LIMIT={options.fuzz_seconds + CASE_LIMIT}"
            f" {suite} --logs {FOLDER}/logs/fuzzers {shlex.join(FUZZERS)}",
            clients,
            NAMESPACES,
        ),
        Step(
            "properties",
            "export PROPTEST_RNG_SEED=$RANDOM$RANDOM PROPTEST_CASES=20000; echo Seed $PROPTEST_RNG_SEED;"
            f" {CARGO_TEST} $(scripts/testing/unit-targets) && tests/compat/test",
            system=("javac",),
        ),
        Step(
            "promises",
            f"JOBS={options.jobs} OUT={FOLDER}/logs/promises tests/audit/promises",
            clients,
            NAMESPACES,
        ),
        Step(
            "mutants",
            f"trap 'rm -rf {TARGET}/mutants' EXIT; scripts/mutants --jobs {mutant_jobs}"
            f" --threads {CORES_PER_JOB} {shlex.join(mutants)}",
            system=("curl", "weed", *NAMESPACES),
        ),
    ]
    # Without names, both programs would choose for themselves.
    empty = {part for part, names in (("cases", cases), ("mutants", mutants)) if not names}
    return [replace(step, cores=CORES) for step in steps if step.name in set(options.parts) - empty]


def environment(options: Options) -> dict[str, str]:
    python = FOLDER / "env/bin/python"
    site_packages = f"lib/python3.{sys.version_info.minor}/site-packages"
    return {
        "RUNNEL": os.path.abspath(options.program or TARGET / "release/runnel"),
        "PATH": f"{os.environ['PATH']}:/usr/sbin:/sbin:{TARGET}/tools/usr/bin:{python.parent}",
        "NEW_PYTHON": str(python),
        "GEVENT_PYTHON": str(python),
        "FASTAPI_PATH": str(ROOT / "clients/python/adapter-tests/.venv" / site_packages),
        **{name: f"{TARGET}/previous-release/runnel-{commit}" for name, commit in EARLIER_BUILDS.items()},
    }


def free_gib() -> float:
    return shutil.disk_usage(FOLDER).free / GIB


def stop_below(least_gib: float, free: Callable[[], float]) -> None:
    """Waits until the disk has less than `least_gib` free, and then stops the run."""
    while free() >= least_gib:
        time.sleep(1)
    print(f"The run stops, since the disk has less than {least_gib:g} GiB free.", flush=True)
    signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGTERM)


def summary(run: Run, parts: Sequence[Step]) -> str:
    lines = []
    for part in parts:
        result = run.results.get(part.name)
        lines.append(f"{part.name}: {result.verdict if result else 'unfinished'}")
        lines += [f"    {line}" for line in VERDICT.findall(run.output(part))]
    return "\n".join(lines) + "\n"


def positive(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError("it must be at least 1")
    return int(text)


def slice_of(text: str) -> tuple[int, int]:
    match = re.fullmatch(r"(\d+)/(\d+)", text)
    if not match or not 1 <= int(match[1]) <= int(match[2]):
        raise argparse.ArgumentTypeError("write it as K/N with K from 1 to N, such as 2/8")
    return int(match[1]), int(match[2])


def parse(arguments: Sequence[str]) -> Options:
    parser = argparse.ArgumentParser("scripts/nightly", description=__doc__)
    add, usual = parser.add_argument, Options()
    add("parts", nargs="*", metavar="PART", help=f"{', '.join(PARTS)}. The default is all.")
    add("--jobs", type=positive, help=f"checks that run at once (default: {usual.jobs})")
    add("--match", action="append", metavar="PATTERN", help="only the cases and mutants named so")
    add("--slice", type=slice_of, metavar="K/N", help="only every Nth case and mutant, from the Kth on")
    add("--fuzz-seconds", type=positive, help=f"for each fuzzer (default: {usual.fuzz_seconds})")
    add("--keep-free", type=float, metavar="GIB", help=f"stop at less free disk (default: {usual.keep_free})")
    add("--program", metavar="PATH", help="the runnel to check (default: a release build of this tree)")
    given = vars(parser.parse_args(arguments))
    options = Options(**{name: value for name, value in given.items() if value not in (None, [])})
    if unknown := [part for part in options.parts if part not in PARTS]:
        parser.error(f"there is no part {', '.join(unknown)}. The parts are {', '.join(PARTS)}.")
    if options.program and not os.access(options.program, os.X_OK):
        parser.error(f"{options.program} is not a program.")
    return options


def main() -> None:
    options = parse(sys.argv[1:])
    FOLDER.mkdir(parents=True, exist_ok=True)
    try:
        # The lock lasts as long as this process.
        fcntl.flock(os.open(FOLDER, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        sys.exit(f"Another run is using {FOLDER}.")
    if free_gib() < options.keep_free:
        sys.exit(f"The disk has {free_gib():.1f} GiB free, which is less than --keep-free.")
    parts = plan(options, free_gib())
    if not parts:
        sys.exit("No case or mutant is chosen by --match and --slice.")
    shutil.rmtree(FOLDER / "logs", ignore_errors=True)
    os.environ.update(environment(options))
    steps = with_preparations(parts, [*OWN_PREPARATIONS, *PREPARATIONS])
    run = Run(steps, CORES, FOLDER / "logs")
    threading.Thread(target=stop_below, args=(options.keep_free, free_gib), daemon=True).start()
    try:
        run_and_report(run)
    finally:
        text = summary(run, parts)
        (FOLDER / "logs/summary.txt").write_text(text)
        print(f"\n{text}The logs are in {FOLDER}/logs.")


if __name__ == "__main__":
    main()
