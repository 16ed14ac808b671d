/** The package installs as a user would have it, and the example and the READMEs' code run against it. */

import { deepEqual, equal, ok } from "node:assert/strict";
import { cpSync, mkdirSync, readFileSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { basename, join } from "node:path";
import { after, test } from "node:test";

import { build } from "esbuild";

import { Cluster, ROOT, run } from "./cluster.js";

const [CLIENT, EXAMPLE] = ["clients/typescript", "examples/pool-typescript"];
const cluster = await Cluster.start();
after(() => cluster[Symbol.asyncDispose]());

async function npm(cwd: string, ...command: string[]): Promise<string> {
  // Without the settings of an npm that may be running these tests.
  const env = Object.fromEntries(
    Object.entries(cluster.env).filter(([name]) => !/^npm_(?!config_registry)/.test(name)),
  );
  const flags = ["--silent", "--prefer-offline", "--no-audit", "--no-fund"];
  return (await run("npm", [...flags, ...command], { cwd, env })).stdout;
}

/** As in a fresh checkout, with nothing built. */
function checkOut(folder: string): string {
  const copy = join(cluster.folder, folder);
  const filter = (path: string) => !["node_modules", "dist", "build"].includes(basename(path));
  cpSync(join(ROOT, folder), copy, { recursive: true, filter });
  return copy;
}

const [client, example] = [checkOut(CLIENT), checkOut(EXAMPLE)];
// A link, so that the core is built from the repository's own crates. `deploy/packaging/test` builds it in a fresh clone.
rmSync(join(client, "tools/core.js"));
symlinkSync(join(ROOT, CLIENT, "tools/core.js"), join(client, "tools/core.js"));

test("the example installs the client from its folder, and keeps to its rate limit", async () => {
  await npm(example, "install");
  const lines = (await npm(example, "start")).trim().split("\n");
  const jobs = lines.map((line) => line.split("  "));
  for (const [user, count] of Object.entries({ ada: 6, bo: 2, cy: 3 })) {
    const own = jobs.filter(([, channel]) => channel === `user/${user}`);
    deepEqual(
      own.map(([, , job]) => job),
      Array.from({ length: count }, (_, index) => `job ${index + 1}`),
    );
    // Less the error of the cluster's clock.
    ok(parseFloat(own.at(-1)![0]!) >= (count - 1) * 0.5 - 0.4, lines.join("\n"));
  }
});

test("the READMEs' code compiles strictly against a packed copy, and prints what it says", async () => {
  const project = join(cluster.folder, "project");
  mkdirSync(project);
  writeFileSync(join(project, "package.json"), '{ "type": "module" }');
  const packed = (await npm(client, "pack")).trim();
  await npm(project, "install", join(client, packed), "typescript@5", "@types/node@20");
  const pages = [
    "docs/build/channels.md",
    `${CLIENT}/README.md`,
    "docs/build/turns.md",
    "docs/build/turns-feed.md",
    "docs/build/turns-export.md",
  ];
  for (const [index, readme] of pages.entries()) {
    const blocks = [...readFileSync(join(ROOT, readme), "utf8").matchAll(/^```ts\n(.*?)^```/gms)];
    const code = blocks.map(([, block]) => block).join("\n");
    writeFileSync(join(project, `readme-${index}.ts`), code);
    await npm(
      project,
      "exec",
      "--",
      "tsc",
      "--strict",
      "--target",
      "es2022",
      "--module",
      "nodenext",
      `readme-${index}.ts`,
    );
    const { stdout } = await run(process.execPath, [`readme-${index}.js`], {
      cwd: project,
      env: cluster.env,
    });
    const promised = [...code.matchAll(/\/\/ Prints: (.*)/g)].map(([, line]) => `${line}\n`);
    ok(promised.length);
    equal(stdout, promised.join(""));
  }
});

test("a server that is bundled into one file still serves the browser's module", async () => {
  const source = `
    import { fetchHandler } from "./dist/turns/index.js";
    const response = await fetchHandler(null, { authorize: "everybody" })(new Request("http://app/browser.js"));
    process.stdout.write(await response.text());`;
  const [stdin, outfile] = [
    { contents: source, resolveDir: join(ROOT, CLIENT) },
    join(cluster.folder, "bundle.mjs"),
  ];
  await build({ stdin, outfile, bundle: true, minify: true, platform: "node", format: "esm" });
  const { stdout } = await run(process.execPath, [outfile]);
  equal(stdout, readFileSync(join(ROOT, CLIENT, "dist/turns/browser.js"), "utf8"));
});

test("a bundle brings the core along, in either format", async () => {
  const contents = `
    import { connect } from "./dist/index.js";
    connect(undefined, { timeout: 60_000 }).then(async (client) => {
      process.stdout.write(String((await client.send(process.argv[2], "hello")).seq));
      await client.close();
    });`;
  for (const [format, name] of [
    ["esm", "sender.mjs"],
    ["cjs", "sender.cjs"],
  ] as const) {
    const [stdin, outfile] = [{ contents, resolveDir: join(ROOT, CLIENT) }, join(cluster.folder, name)];
    await build({ stdin, outfile, bundle: true, minify: true, platform: "node", format });
    equal((await run(process.execPath, [outfile, name], { env: cluster.env })).stdout, "1");
  }
});
