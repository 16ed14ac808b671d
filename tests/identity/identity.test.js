/** Three nodes that take an OpenID provider's tokens. The tests share them, and run in order. */

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

import { freeAddress, PROGRAM } from "../compat/cluster.js";
import { ask, newKey, Provider } from "./provider.js";

const PATIENCE_MS = 90_000;
const CERTIFICATES = "certs/127.0.0.1";
const OPERATORS = `groups_claim = "realm_access.roles"
[[role]]
group = "platform"
grants = [{ action = "admin", topic = "*", prefix = "" }]
`;
const USERS = `[[role]]
group = "staff"
scope = "chat:own"
grants = [
  { action = "send", topic = "chat", prefix = "{sub}/" },
  { action = "consume", topic = "chat", prefix = "{sub}/" },
]
`;

const folder = mkdtempSync(join(tmpdir(), "runnel-"));
const authority = join(folder, "certs/ca.pem");
const [first, second] = [newKey("first", "rsa"), newKey("second", "ec")];
/** @type {{ address: string, http: string, output: string, process?: import("node:child_process").ChildProcess }[]} */
const nodes = [];
/** @type {Provider} */
let provider;
/** @type {{ issuer: string, jwks_uri: string }} */
let configuration;

function options(token = "") {
  const env = { PATH: process.env.PATH, SSL_CERT_FILE: authority };
  const asClient = { RUNNEL_SERVERS: nodes.map((it) => it.address).join(), RUNNEL_TOKEN: token };
  return { cwd: folder, env: token ? { ...env, ...asClient, RUNNEL_TLS_CA: authority } : env };
}

/** @type {(words: string, token?: string) => Promise<string>} */
const runnel = async (words, token) =>
  (await promisify(execFile)(PROGRAM, words.split(" "), { ...options(token), timeout: PATIENCE_MS })).stdout;

/** @type {(node: number, grace?: string) => string} */
const serve = (node, grace = "24h") =>
  `serve --listen ${nodes[node].address} --http ${nodes[node].http} --peers ${nodes.map((it) => it.address)} ` +
  `--data node-${node} --shards 3 --tls ${CERTIFICATES} --token-roles roles.toml --token-keys-grace ${grace} ` +
  `--token-keys ${configuration.jwks_uri} --token-issuer ${configuration.issuer}`;

/** @type {(node: number, grace?: string) => void} */
function start(node, grace) {
  const child = spawn(PROGRAM, serve(node, grace).split(" "), options());
  nodes[node].process = child;
  for (const stream of [child.stdout, child.stderr]) stream.on("data", (it) => (nodes[node].output += it));
}

/** @param {number} node */
async function kill(node) {
  if (nodes[node].process?.kill("SIGKILL")) await once(nodes[node].process, "exit");
}

/** @type {(token: string, route?: string, node?: number) => Promise<{ status: number, body: string }>} */
async function get(token, route = "/v1/topics/chat/ada/1", node = 0) {
  const headers = { authorization: `Bearer ${token}` };
  return ask(`https://${nodes[node].http}${route}`, { headers, ca: await readFile(authority) });
}

/** @type {(what: string, holds: () => boolean | Promise<boolean>) => Promise<void>} */
async function until(what, holds) {
  for (const end = Date.now() + PATIENCE_MS; !(await holds()); await sleep(100)) {
    assert(Date.now() < end, `${what}\n${nodes[0].output}`);
  }
}

/** @type {(status: number, token: string, node?: number) => Promise<void>} */
const untilAnswered = (status, token, node) =>
  until(`${status}`, async () => (await get(token, undefined, node).catch(() => null))?.status === status);

/** @type {(text: string) => void} */
const setRoles = (text) => writeFileSync(join(folder, "roles.toml"), text);

before(async () => {
  await runnel("certs create 127.0.0.1");
  provider = new Provider(await freeAddress(), join(folder, CERTIFICATES));
  provider.setKeys([first]);
  await provider.start();
  configuration = await provider.configuration();
  setRoles(`\uFEFF${OPERATORS}${USERS}`.replaceAll("\n", "\r\n"));
  while (nodes.length < 3)
    nodes.push({ address: await freeAddress(), http: await freeAddress(), output: "" });
  nodes.forEach((_, node) => start(node));
  await runnel(`cluster init --servers ${nodes[0].address} --tls ${CERTIFICATES} --deadline 60s`);
  const ops = await provider.token("ops");
  await runnel("cluster wait --allow-small --timeout 60s", ops);
  for (const topic of ["chat", "payroll"]) await runnel(`topic create ${topic}`, ops);
});

after(async () => {
  await Promise.all([provider?.stop(), ...nodes.map((_, node) => kill(node))]);
  rmSync(folder, { recursive: true });
});

test("a token has the grants of its roles, and sees only their topics", async () => {
  const ada = await provider.token("ada", "email chat:own");
  await runnel("send -t chat ada/1 hello", ada);
  assert.equal(await runnel("tail -t chat ada/1 --raw -n 1", ada), "hello\n");
  assert.match((await get(ada)).body, /hello/);
  for (const words of ["send -t chat bob/1 hello", "send -t payroll ada/1 hello", "topic delete chat -y"]) {
    await assert.rejects(runnel(words, ada), /does not grant/);
  }
  assert.equal((await get(ada, "/metrics")).status, 403);
  assert.deepEqual((await runnel("topic list", ada)).match(/^(chat|payroll|default)/gm), ["chat"]);
  assert.match(await runnel("topic list", await provider.token("ops")), /payroll/);
});

test("whoever matches no role is denied, and named in the audit log", async () => {
  const strangers = [
    ["guest", "chat:own"],
    ["ada", "chat:watch"],
    ["ada/x", "chat:own"],
  ];
  const check = async ([subject, scope]) => {
    const token = await provider.token(subject, scope);
    await assert.rejects(runnel("topic list", token), /no role/);
    assert.equal((await get(token, `/v1/topics/chat/${subject}/1`)).status, 403);
    const line = new RegExp(`"subject":"${subject}".*"call":"connect".*"denied"`);
    await until("its line", () => nodes.some((node) => line.test(node.output)));
  };
  await Promise.all(strangers.map(check));
});

test("a token for another audience, or of another issuer with the same keys, is refused", async () => {
  assert.match((await get(await provider.token("ops", "email", "wiki"))).body, /UNAUTHENTICATED.*`aud`/);
  provider.setKeys([first], `${provider.issuer}/staging`);
  assert.match((await get(await provider.token("ops"))).body, /UNAUTHENTICATED.*`iss`/);
  provider.setKeys([first]);
});

test("a withdrawn role ends its connections and no others, and a spoilt file changes nothing yet", async () => {
  const [ada, ops] = [await provider.token("ada", "chat:own"), await provider.token("ops")];
  const tail = (/** @type {string} */ token) =>
    spawn(PROGRAM, "tail -t chat ada/1 --raw".split(" "), { ...options(token), timeout: PATIENCE_MS });
  const tails = [tail(ada), tail(ops)];
  await Promise.all(tails.map((it) => once(it.stdout, "data")));
  setRoles(OPERATORS + USERS.replace("scope =", "scopes ="));
  await until("the complaint", () => /roles.toml: line 7: unknown field `scopes`/.test(nodes[0].output));
  assert.equal((await get(ada)).status, 200);

  setRoles(OPERATORS);
  const [status] = await once(tails[0], "exit");
  assert(status > 0);
  await untilAnswered(403, ada);
  const [[next]] = await Promise.all([once(tails[1].stdout, "data"), runnel("send -t chat ada/1 more", ops)]);
  assert.equal(`${next}`, "more\n");
  tails[1].kill();

  setRoles(OPERATORS + USERS);
  for (const node of nodes.keys()) await untilAnswered(200, ada, node);
});

test("a new key works at the first try, and a withdrawn one ends without a restart", async () => {
  const old = await provider.token("ops");
  provider.setKeys([second, first]);
  const fresh = await provider.token("ops");
  assert.equal((await get(fresh)).status, 503);
  await runnel("send -t chat ada/2 hello --deadline 60s", fresh);
  await runnel("send -t chat ada/2 hello", old);
  provider.setKeys([second]);
  await untilAnswered(401, old);
  await untilAnswered(200, fresh);
});

test("tokens with made-up keys cause few fetches, and are refused in the end", async () => {
  const [, ...rest] = (await provider.token("ops")).split(".");
  const forge = (/** @type {number} */ kid) =>
    [Buffer.from(JSON.stringify({ alg: "ES256", kid: `${kid}` })).toString("base64url"), ...rest].join(".");
  const [began, before] = [Date.now(), provider.fetches];
  for (let kid = 0; kid < 200; kid++) assert([401, 503].includes((await get(forge(kid))).status));
  await untilAnswered(401, forge(0));
  assert(provider.fetches - before <= nodes.length * (1 + (Date.now() - began) / 3000));
});

test("the keys outlast an outage and a restart in it, for the stated time and no longer", async () => {
  const ops = await provider.token("ops");
  for (const node of nodes.keys()) await untilAnswered(200, ops, node);
  await kill(1);
  const began = Date.now();
  start(1, "20s");
  await untilAnswered(200, ops, 1);
  await provider.stop();
  await kill(0);
  start(0);
  await untilAnswered(200, ops);
  assert.match(nodes[0].output, /starting with the token keys of an earlier run/);

  await untilAnswered(401, ops, 1);
  assert(Date.now() - began >= 20_000);
  assert(Number((await get(ops, "/metrics")).body.match(/^runnel_token_keys_age_seconds (.*)/m)?.[1]) > 15);
  await kill(1);
  await assert.rejects(runnel(serve(1, "20s")), /can't fetch/);
  start(1);
  await provider.start();
  await until("the recovery", () => nodes[0].output.includes("can be fetched again"));
  await untilAnswered(200, ops, 1);
});

test("a node refuses to start with an unsafe or mistaken set-up, and says why", async () => {
  const good = serve(0).replace("node-0", "unused");
  writeFileSync(join(folder, "open.toml"), OPERATORS.replace('group = "platform"', ""));
  writeFileSync(join(folder, "glued.toml"), USERS.replace("{sub}/", "{sub}x/"));
  for (const [from, to, why] of [
    [/ --token-issuer .*/, "", /need --token-issuer/],
    ["--token-keys https", "--token-keys ftp", /must begin with https/],
    ["/jwks", "/absent", /404/],
    ["/jwks", "/.well-known/openid-configuration", /jwks_uri/],
    ["roles.toml", "open.toml", /role 1: it needs a `group`/],
    ["roles.toml", "glued.toml", /role 1: braces/],
  ]) {
    await assert.rejects(runnel(good.replace(from, to)), (error) => why.test(error.stderr));
  }
  await runnel("certs create 127.0.0.1 --dir other");
  const env = { SSL_CERT_FILE: join(folder, "other/ca.pem") };
  const untrusting = promisify(execFile)(PROGRAM, good.replace("unused", "new").split(" "), {
    cwd: folder,
    env,
  });
  await assert.rejects(untrusting, /certificate/);
});
