// Writes src/wire from the .proto files. With --check it only says whether that is current.
import { execFileSync } from "node:child_process";
import { cpSync, mkdtempSync, readFileSync, readdirSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";

process.chdir(fileURLToPath(new URL("..", import.meta.url)));
const options = [
  "forceLong=bigint",
  "oneof=unions-value",
  "stringEnums=true",
  "enumsAsLiterals=true",
  "unrecognizedEnumValue=0",
  "outputJsonMethods=false",
  "outputPartialMethods=false",
  "exportCommonSymbols=false",
  "importSuffix=.js",
  "annotateFilesWithVersion=false",
  // So that rewording a comment in a .proto file does not make this stale.
  "comments=false",
];
const out = mkdtempSync(join(tmpdir(), "runnel-wire-"));
const contents = (folder) => readdirSync(folder).map((name) => name + readFileSync(join(folder, name)));
try {
  const plugin = { local: "node_modules/.bin/protoc-gen-ts_proto", out, opt: options };
  const template = JSON.stringify({ version: "v2", plugins: [plugin] });
  const command = ["generate", "../../crates/proto/proto", "--template", template];
  execFileSync("node_modules/.bin/buf", command, { stdio: "inherit" });
  if (!process.argv.includes("--check")) {
    rmSync("src/wire", { recursive: true, force: true });
    cpSync(out, "src/wire", { recursive: true });
  } else if (contents(out).join() !== contents("src/wire").join()) {
    console.error("src/wire is out of date. In clients/typescript, run: npm ci && npm run generate");
    process.exitCode = 1;
  }
} finally {
  rmSync(out, { recursive: true });
}
