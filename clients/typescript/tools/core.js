// Compiles the client core, which is written in Rust, to WebAssembly. Only a build from source needs this.
import { execFileSync, spawnSync } from "node:child_process";
import { existsSync } from "node:fs";
import { join, resolve } from "node:path";
import { fileURLToPath } from "node:url";

const TARGET = "wasm32-unknown-unknown";
/** A target's standard library fits only the compiler of the very same version. */
const CONDA_RUST = "1.96.0";

const root = fileURLToPath(new URL("../../..", import.meta.url));
// A folder of its own, so that this waits for no other build of the workspace.
const folder = resolve(root, process.env.CARGO_TARGET_DIR ?? "target", "client-wasm");
const stdio = ["ignore", 2, 2];
const has = (program) => !spawnSync(program, ["--help"]).error;

function hasTarget(rustc) {
  const { stdout } = spawnSync(rustc, ["--print", "target-libdir", "--target", TARGET], {
    cwd: root,
    encoding: "utf8",
  });
  return existsSync(stdout?.trim() ?? "");
}

/** Finds or installs a compiler that has the target. */
function compiler() {
  const [own, prefix] = [process.env.RUSTC ?? "rustc", join(folder, "toolchain")];
  const fetched = join(prefix, "bin/rustc");
  if (hasTarget(own)) return own;
  if (hasTarget(fetched)) return fetched;
  // micromamba comes first, because it changes nothing outside the build folder and works through package mirrors.
  if (has("micromamba")) {
    const host = execFileSync(own, ["--print", "host-tuple"], { encoding: "utf8" }).trim();
    const packages = ["rust", `rust-std-${host}`, `rust-std-${TARGET}`].map(
      (name) => `${name}=${CONDA_RUST}`,
    );
    // Their dependencies are a C toolchain, which a machine with Rust has already.
    const command = [
      "create",
      "--yes",
      "--quiet",
      "--no-deps",
      "--prefix",
      prefix,
      "--channel",
      "conda-forge",
    ];
    execFileSync("micromamba", [...command, ...packages], { stdio });
    return fetched;
  }
  if (!has("rustup")) throw new Error(`Install Rust's target ${TARGET}, then run this again.`);
  execFileSync("rustup", ["target", "add", TARGET], { cwd: root, stdio });
  return own;
}

/** Returns the path of the module. Cargo leaves one that is current untouched. */
export function buildCore() {
  if (!existsSync(join(root, "crates/client-wasm")) || !has("cargo")) {
    throw new Error(
      "Building runnel-client needs Rust (https://rustup.rs) and the whole repository. A packed copy needs neither.",
    );
  }
  const command = ["build", "--quiet", "--locked", "--profile", "client", "--package", "runnel-client-wasm"];
  const env = { ...process.env, RUSTC: compiler() };
  execFileSync("cargo", [...command, "--target", TARGET, "--target-dir", folder], { cwd: root, env, stdio });
  return join(folder, TARGET, "client/runnel_client_wasm.wasm");
}
