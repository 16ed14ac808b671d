"""What `scripts/test` runs. Journal entry 1300 has the measurements behind the numbers."""

import os
import shutil
import sys
import tempfile
from dataclasses import dataclass

IS_LINUX = sys.platform == "linux"
CORES = len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1
# Each node under test reserves room on the disk, and refuses sends once that is nearly full.
# So a small disk runs fewer clusters at once.
BUILD_BYTES = 10 << 30
BYTES_PER_CORE = 700 << 20
FREE_BYTES = shutil.disk_usage(tempfile.gettempdir()).free
USABLE_CORES = min(CORES, max(2, (FREE_BYTES - BUILD_BYTES) // BYTES_PER_CORE))


@dataclass(frozen=True)
class Step:
    """A suite, or a preparation that suites share."""

    name: str
    command: str
    """Bash runs this in the project's root, with RUNNEL naming the debug build."""
    needs: tuple[str, ...] = ()
    """The preparations that must succeed first."""
    system: tuple[str, ...] = ()
    """The programs that `scripts/needs` must provide first."""
    cores: float = 0
    """How many cores the step claims. It waits until so many are unclaimed, or all are."""
    in_background: bool = False
    """The step gets only the CPU time that the others leave."""
    after: tuple[str, ...] = ()
    """Steps that must end first if they run at all."""


def waiting(name: str, command: str, *needs: str, system: tuple[str, ...] = (), clusters: int = 1) -> Step:
    """A suite that runs nodes and judges waits. A cluster under test uses under half a core on average."""
    return Step(name, command, ("build", *needs), system, cores=max(2, clusters / 2))


def computing(name: str, command: str, *needs: str, after: tuple[str, ...] = ()) -> Step:
    """A suite that judges no wait. On a small machine it runs alone, so that it cannot slow those that do."""
    is_small = CORES < 8
    return Step(name, command, needs, cores=CORES if is_small else 0, in_background=not is_small, after=after)


# How many tests of a suite run at once, each with its own cluster.
MANY = max(1, min(USABLE_CORES // 2, 16))
SOME = max(1, min(USABLE_CORES // 4, 8))
# On Linux, fault tests drop packets, mount small disks and move a node's clock, in namespaces of their own.
NAMESPACES = ("ip", "nft", "unshare", "libfaketime") if IS_LINUX else ()
# Every command names the whole workspace, since fewer packages would be built anew with other features.
CARGO_TEST = "cargo test --workspace --locked --no-fail-fast"

PREPARATIONS = [
    Step("build", "cargo test --workspace --locked --no-run"),
    # This waits for the main build, which every suite needs.
    Step("previous-release", "tests/previous-release/build", after=("build",), in_background=True),
    Step("python-env", "source clients/python/tools.sh"),
    Step("adapters-env", "source clients/python/adapter-tests/tools.sh"),
    Step("typescript-build", "source clients/typescript/tools/prepare.sh"),
    # Both of these may install the compiler for WebAssembly.
    Step("go-build", "scripts/needs go && clients/go/build", after=("typescript-build",)),
]

# Suites start in this order, so the longest come first.
SUITES = [
    # Two of these take five minutes each, and among the others they would start late.
    waiting("power", f"{CARGO_TEST} --test processes -- power::", clusters=min(SOME, 6)),
    waiting(
        "processes",
        f"CLUSTERS_AT_ONCE={max(2, MANY)} {CARGO_TEST} --test processes -- --skip power:: --skip upgrades::",
        "python-env",
        system=("curl", "weed", *NAMESPACES),
        clusters=MANY,
    ),
    computing("simulation", f"{CARGO_TEST} --test simulation", "build"),
    waiting(
        "reproductions",
        f"LIMIT=900 tests/reproductions/suite --jobs {MANY}"
        if IS_LINUX
        else "echo Skipped, since these need Linux.",
        "typescript-build",
        "python-env",
        "adapters-env",
        system=NAMESPACES,
        clusters=MANY,
    ),
    waiting(
        "typescript",
        f"FILES_AT_ONCE={max(2, SOME)} clients/typescript/test",
        "typescript-build",
        "python-env",
        system=("openssl",),
        clusters=SOME,
    ),
    waiting(
        "python",
        f"clients/python/test --numprocesses {SOME} --dist worksteal",
        "python-env",
        system=("chromium", "go", "openssl"),
        clusters=SOME,
    ),
    waiting("unit", f"{CARGO_TEST} $(scripts/testing/unit-targets)"),
    waiting("go", f"clients/go/test -parallel {min(SOME, 4)}", "go-build", clusters=4),
    waiting("compat", "tests/compat/test", system=("javac",)),
    waiting("upgrades", f"{CARGO_TEST} --test processes -- upgrades::", "previous-release", clusters=SOME),
    waiting("identity", "tests/identity/test"),
    waiting(
        "packaging",
        "deploy/packaging/test",
        "typescript-build",
        "python-env",
        "go-build",
        system=("umoci", "ip", "unshare") if IS_LINUX else (),
    ),
    waiting("chart", "deploy/helm/check", system=("helm",)),
    waiting("adapters", "clients/python/test-adapters", "python-env", "adapters-env"),
    waiting(
        "audit",
        "tests/audit/run --short --nodes 3" if IS_LINUX else "echo Skipped, since this needs Linux.",
        "typescript-build",
        "python-env",
        system=NAMESPACES,
    ),
    waiting("ai-sdk", "examples/ai-sdk/test", "typescript-build"),
    waiting("next", "examples/next-chat/test", "typescript-build", system=("chromium",)),
    waiting("monitoring", "deploy/monitoring/check", system=("promtool",)),
    computing("from-source", "deploy/packaging/test-source"),
    computing("doctests", f"{CARGO_TEST} --doc", "build"),
    # Clippy locks the build folder, which would keep the other Rust suites from starting.
    computing(
        "clippy",
        "cargo clippy --workspace --all-targets --locked -- -D warnings",
        after=("build", "doctests"),
    ),
    computing("lint", "scripts/testing/lint", "python-env"),
    computing("api-docs", "scripts/api-docs python typescript", "python-env", "typescript-build"),
]
