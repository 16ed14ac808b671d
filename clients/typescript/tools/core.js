// Compiles the client core, which is written in Rust, to WebAssembly. Only a build from source needs this.
import { execFileSync, spawnSync } from "node:child_process";
import { existsSync } from "node:fs";
import { fileURLToPath } from "node:url";

const script = fileURLToPath(new URL("../../../crates/client-wasm/build", import.meta.url));

/** Returns the path of the module. */
export function buildCore() {
  if (!existsSync(script) || spawnSync("cargo", ["--help"]).error) {
    throw new Error(
      "Building runnel-client needs Rust (https://rustup.rs) and the whole repository. A packed copy needs neither.",
    );
  }
  return execFileSync("bash", [script], { encoding: "utf8", stdio: ["ignore", "pipe", 2] }).trim();
}
