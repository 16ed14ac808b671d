// Compiles src to dist. npm runs this when the package is installed from its folder or packed, and has
// then not fetched the compiler.
import { execFileSync, execSync } from "node:child_process";
import { existsSync } from "node:fs";

const compiler = "node_modules/typescript/bin/tsc";
const stdio = ["ignore", 2, 2];
if (!existsSync(compiler)) {
  // The outer npm's settings may say to install somewhere else.
  execSync("npm ci --ignore-scripts --include=dev --global=false --prefix=. --no-audit --no-fund", { stdio });
}
execFileSync(process.execPath, [compiler], { stdio });
