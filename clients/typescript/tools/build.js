// Compiles src and the core to dist. npm runs this when the package is installed from its folder or packed, and has
// then not fetched the compiler. A current dist is left untouched, since other test suites may be reading it.
import { execFileSync, execSync } from "node:child_process";
import { existsSync, readFileSync, readdirSync, rmSync, statSync, writeFileSync } from "node:fs";
import { join } from "node:path";

import { buildCore } from "./core.js";

const core = buildCore();
const compiler = "node_modules/typescript/bin/tsc";
const built = "node_modules/.dist-built";
const stdio = ["ignore", 2, 2];
const changedAt = (path) => statSync(path, { throwIfNoEntry: false })?.mtimeMs ?? 0;

if (!existsSync(compiler)) {
  // The outer npm's settings may say to install somewhere else.
  execSync("npm ci --ignore-scripts --include=dev --global=false --prefix=. --no-audit --no-fund", { stdio });
}
// The folders are among the inputs, so that a deleted file counts as a change.
const sources = readdirSync("src", { recursive: true }).map((path) => join("src", path));
const inputs = [core, "tools/build.js", "tsconfig.json", "src", ...sources];
if (!existsSync("dist") || inputs.some((path) => changedAt(path) >= changedAt(built))) {
  for (const path of [built, "dist"]) rmSync(path, { recursive: true, force: true });
  execFileSync(process.execPath, [compiler], { stdio });
  const text = JSON.stringify(readFileSync("dist/turns/browser.js", "utf8"));
  writeFileSync("dist/turns/browser-text.js", `export const BROWSER_JS = ${text};\n`);
  writeFileSync("dist/core/wasm.js", `export const WASM = "${readFileSync(core, "base64")}";\n`);
  writeFileSync(built, "");
}
