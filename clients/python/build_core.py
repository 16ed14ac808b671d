#!/usr/bin/env python3
"""Compiles the client core, which is written in Rust, into `src/runnel`. A current one is left untouched.

Building a wheel runs this, and so does every script that uses the client from the repository.
"""

import filecmp
import os
import shutil
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
MODULE = HERE / "src/runnel" / ("_core.pyd" if sys.platform == "win32" else "_core.abi3.so")
LIBRARIES = {"darwin": "librunnel_client_python.dylib", "win32": "runnel_client_python.dll"}


def build() -> Path:
    root = HERE.parent.parent
    if not (root / "crates/client-python").exists() or not shutil.which("cargo"):
        sys.exit("Building runnel-client needs Rust (https://rustup.rs) and the whole repository.")
    # A folder of its own, so that this waits for no other build of the workspace.
    folder = root / os.environ.get("CARGO_TARGET_DIR", "target") / "client-python"
    command = ["cargo", "build", "--quiet", "--locked", "--profile=client", "--package=runnel-client-python"]
    # One module fits every Python from 3.10 on. Left to look for one, PyO3 would build again for each.
    environment = {**os.environ, "PYO3_NO_PYTHON": "1"}
    subprocess.run([*command, f"--target-dir={folder}"], cwd=root, env=environment, check=True)
    library = folder / "client" / LIBRARIES.get(sys.platform, "librunnel_client_python.so")
    if not (MODULE.exists() and filecmp.cmp(library, MODULE, shallow=False)):
        # Writing over a module would crash the processes that have loaded it.
        os.replace(shutil.copy(library, MODULE.with_suffix(f".{os.getpid()}.tmp")), MODULE)
    return MODULE


if __name__ == "__main__":
    build()
