"""docs/installing.md gives `cargo install` without `--locked`, which ignores Cargo.lock. The pinned lsm-tree must still compile then.

A case has no network, so this one builds only that crate, with the newest versions in Cargo's cache. Run `cargo info sfa`
outside the project first, which puts the newest `sfa` there.
"""
import os, pathlib, re, shutil, subprocess
import runnel
from verdict import judge, require

root = pathlib.Path(runnel.__file__).resolve().parents[4]
require(shutil.which("cargo"), "The program `cargo` is missing.")
commands = re.findall(r"cargo install [^`\n]*crates/runnel[^`\n]*", (root / "docs/installing.md").read_text())
if all("--locked" in command for command in commands):
    judge(True, "docs/installing.md has no `cargo install` without `--locked`.")
wanted = re.findall(r"^(?:lsm-tree|sfa) = .*$", (root / "Cargo.toml").read_text(), re.M)
os.mkdir("src")
pathlib.Path("src/lib.rs").touch()
pathlib.Path("Cargo.toml").write_text('[package]\nname = "index"\nedition = "2024"\n[dependencies]\n' + "\n".join(wanted) + "\n")
result = subprocess.run("cargo check --offline --target-dir target".split(), capture_output=True, text=True)
errors = re.findall(r"^error\[.*", result.stderr, re.M)
require(result.returncode == 0 or errors, f"Cargo could not begin: {result.stderr[-300:]}")
sfa = re.search(r'name = "sfa"\nversion = "(.*)"', pathlib.Path("Cargo.lock").read_text())[1]
require(sfa != "1.0.0" or 'sfa = "=' in "".join(wanted), "Cargo's cache has no sfa later than 1.0.0.")
judge(not errors, f"With sfa {sfa}, lsm-tree {'gives ' + errors[0] if errors else 'compiles'}.")
