/** Builds the example for production, and drives it in Chromium. The tests run in order, and share that build. */

import { deepEqual, equal, match, ok } from "node:assert/strict";
import { readFileSync } from "node:fs";
import { type TestContext, after, test } from "node:test";

import { type Page, chromium } from "playwright-core";
import { connect } from "runnel-client";
import { LocalCluster } from "runnel-client/testing";
import { type TurnState, Turns } from "runnel-client/turns";

import { Model, Next, PATIENCE_MS, forward, until } from "./stage.js";

const cluster = await LocalCluster.start({ timeout: PATIENCE_MS });
const client = await connect(cluster.servers, { timeout: PATIENCE_MS });
const [turns, model] = [await Turns.open(client), new Model()];
const env = { RUNNEL_SERVERS: cluster.servers, MODEL_URL: await model.start() };
const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
after(async () => {
  client.abort();
  await Promise.all([browser.close(), cluster.stop()]);
});

const CALL = 'refund({"order":7}): ';
const ASKING = `${CALL}It needs your approval.ApproveDeny`;

const servers: Next[] = [];
const site = `http://127.0.0.1:${await forward(() => servers.find(({ port }) => port)?.port)}`;

async function start(t: TestContext, more: Record<string, string> = {}): Promise<Next> {
  const server = new Next(["start", "--hostname", "127.0.0.1", "--port", "0"], { ...env, ...more });
  t.after(() => (server.child.kill("SIGKILL"), server.exited));
  servers.push(server);
  await until(() => server.port);
  return server;
}

async function open(t: TestContext, path: string): Promise<Page> {
  const [page, errors] = [await browser.newPage(), [] as unknown[]];
  page.setDefaultTimeout(PATIENCE_MS);
  page.on("pageerror", (error) => errors.push(error));
  t.after(async () => (await page.close(), deepEqual(errors, [])));
  await Promise.all([page.waitForResponse(/events/), page.goto(site + path)]);
  return page;
}

async function say(page: Page, text: string): Promise<void> {
  await page.getByLabel("Message").fill(text);
  await page.keyboard.press("Enter");
}

function click(page: Page, name: string): Promise<void> {
  return page.getByRole("button", { name }).click();
}

/** Kills the server, and waits until the page has noticed. */
async function kill(server: Next, page: Page): Promise<void> {
  server.child.kill("SIGKILL");
  await server.exited;
  await page.getByText("Connecting…").waitFor();
}

/** The page gives a request up after 30 s by this clock. */
async function outlastRetries(page: Page): Promise<void> {
  await page.evaluate(() => {
    const now = performance.now.bind(performance);
    performance.now = () => now() + 60_000;
  });
}

async function shows(page: Page, status: string, ...messages: string[]): Promise<void> {
  const seen = async () => [
    await page.locator("main").getAttribute("data-status"),
    ...(await page.locator("article").allTextContents()),
  ];
  const wanted = [status, ...messages];
  await until(async () => `${await seen()}` === `${wanted}`).catch(async () =>
    deepEqual(await seen(), wanted),
  );
}

async function lastTurnOf(conversation: string): Promise<TurnState> {
  return (await turns.read(conversation)).at(-1)!;
}

test("the manual's snippets are the example's files", () => {
  const guide = readFileSync("../../docs/build/turns-ai-sdk.md", "utf8");
  const snippets = [...guide.matchAll(/^```tsx?\n\/\/ (\S+)\n(.*?)^```/gms)];
  equal(snippets.length, guide.match(/^```tsx?$/gm)!.length);
  for (const [, path, code] of snippets) equal(code, readFileSync(path!, "utf8"));
});

test("a build dials no cluster", async () => {
  let dialled = 0;
  const port = await forward(() => void dialled++);
  const build = new Next(["build"], { ...env, RUNNEL_SERVERS: `127.0.0.1:${port}` });
  equal((await build.exited)[0], 0, build.printed);
  equal(dialled, 0);
});

test("a server answers before any request, and one without a cluster serves the rest of the site", async (t) => {
  let dialled = 0;
  const lone = await start(t, { RUNNEL_SERVERS: `127.0.0.1:${await forward(() => void dialled++)}` });
  match(await (await fetch(`http://127.0.0.1:${lone.port}/`)).text(), /chat/);
  await until(() => dialled);
  const page = await browser.newPage();
  await page.goto(`http://127.0.0.1:${lone.port}/early`, { timeout: PATIENCE_MS });
  await page.getByText("Connecting…").waitFor({ timeout: PATIENCE_MS });
  await page.close();
  lone.child.kill("SIGTERM");
  equal((await lone.exited)[0], 143);

  await turns.send("early", "Hello");
  await start(t);
  await until(() => model.waiting.size);
  model.release();
  await until(async () => (await lastTurnOf("early")).status === "completed");
});

test("an answer survives a reload, leaving the page, a second tab and the death of its server", async (t) => {
  const doomed = await start(t);
  const page = await open(t, "/first");
  const [begun, again] = [1, 2].map((it) => `Answer ${model.requests + it} begins. `) as [string, string];
  await say(page, "Hello");
  await shows(page, "streaming", "Hello", begun);
  await page.reload();
  await shows(page, "streaming", "Hello", begun);
  for (const link of ["All chats", "The second chat"]) await page.getByText(link).click();
  await shows(page, "ready");
  for (const link of ["All chats", "The first chat"]) await page.getByText(link).click();
  const tabs = [page, await open(t, "/first")];
  for (const tab of tabs) await shows(tab, "streaming", "Hello", begun);

  await start(t);
  doomed.child.kill("SIGKILL");
  for (const tab of tabs) await shows(tab, "streaming", "Hello", again);
  model.release();
  for (const tab of tabs) await shows(tab, "ready", "Hello", `${again}It ends.`);
});

test("an approval outlasts its server, a stop ends the model's request, and a regeneration replaces", async (t) => {
  const first = await start(t);
  const page = await open(t, "/refund");
  await say(page, "Refund");
  await shows(page, "ready", "Refund", ASKING);
  const second = await start(t);
  first.child.kill("SIGKILL");
  await first.exited;
  await page.reload();
  const begun = `Answer ${model.requests + 1} begins. `;
  await click(page, "Approve");
  await shows(page, "streaming", "Refund", `${CALL}It has run.${begun}`);
  await click(page, "Stop");
  await shows(page, "ready", "Refund", `${CALL}It has run.${begun}Stopped.`);
  await until(() => !model.waiting.size);
  equal((first.printed + second.printed).match(/refunding 7/g)!.length, 1);
  ok(!(await (await fetch(`${site}/api/chat/refund/turns`)).text()).includes("receipt"));

  await click(page, "Regenerate");
  await shows(page, "ready", "Refund", ASKING);
  await page.getByText(`In answers that you have replaced: ${CALL}It has run.`).waitFor();
});

test("SIGTERM lets a running answer end, takes no new turn, and exits although a page is open", async (t) => {
  const server = await start(t);
  const page = await open(t, "/drain");
  const begun = `Answer ${model.requests + 1} begins. `;
  await say(page, "Hello");
  await shows(page, "streaming", "Hello", begun);
  server.child.kill("SIGTERM");
  // The server has heard the signal by the time that it has stored this.
  await say(await open(t, "/late"), "Hello");
  await until(() => lastTurnOf("late"));
  server.child.kill("SIGTERM");
  model.release();
  equal((await server.exited)[0], 143);
  const [{ status, attempt }, late] = [await lastTurnOf("drain"), await lastTurnOf("late")];
  deepEqual([status, attempt, late.status, late.attempt], ["completed", 1, "queued", 0]);
  await start(t);
  await shows(page, "ready", "Hello", `${begun}It ends.`);
  // A later test's server would take this turn over, and add a request to that test's count.
  await until(async () => (model.release(), (await lastTurnOf("late")).status === "completed"));
});

test("a message outlasts an outage and a reload, and is stored once", async (t) => {
  const [server, page] = [await start(t), await open(t, "/unsent")];
  await kill(server, page);
  await say(page, "Break");
  await page.getByText("Sending…").waitFor();
  await outlastRetries(page);
  await page.getByText("Sending failed").waitFor();
  await say(page, "Refund");
  await start(t);
  await page.reload();
  await page.getByRole("button", { name: "Approve" }).waitFor();
  await click(page, "Try again");
  const failed = "This answer has failed: the handler has failed.";
  const lines = ["Refund", `${CALL}The call was not made.Stopped.`, "Break", failed];
  await shows(page, "error", ...lines);
  await page.reload();
  await shows(page, "ready", ...lines);
  equal((await turns.read("unsent")).length, 2);
});

test("an approval in an outage can be taken back, and no refund is made", async (t) => {
  const first = servers.length;
  let server = await start(t);
  const notMade = `${CALL}The call was not made.Stopped.`;
  const ways: Record<string, (page: Page) => Promise<string[]>> = {
    async deny(page) {
      await click(page, "Deny");
      return [`${CALL}It was denied.Answer ${model.requests + 1} begins. It ends.`];
    },
    async stop(page) {
      await click(page, "Stop");
      await page.getByRole("button", { name: "Approve" }).waitFor({ state: "detached" });
      await outlastRetries(page);
      await page.locator(".error").waitFor();
      return [notMade];
    },
    async message(page) {
      await say(page, "No, wait");
      await page.getByText("Sending…").waitFor();
      return [notMade, "No, wait", `Answer ${model.requests + 1} begins. It ends.`];
    },
  };
  for (const [name, takeBack] of Object.entries(ways)) {
    const page = await open(t, `/${name}`);
    await say(page, "Refund");
    await shows(page, "ready", "Refund", ASKING);
    await kill(server, page);
    await click(page, "Approve");
    await page.getByText("has not been sent yet").waitFor();
    const lines = await takeBack(page);
    server = await start(t);
    await until(
      async () => (
        model.release(),
        (await turns.read(name)).filter((it) => it.ended_at).length === Math.ceil(lines.length / 2)
      ),
    );
    await shows(page, "ready", "Refund", ...lines);
    equal(await page.locator(".error").count(), 0);
  }
  ok(servers.slice(first).every(({ printed }) => !printed.includes("refunding")));
});

test("a phone shows a long chat's end and its buttons, and an empty message is not sent", async (t) => {
  await start(t);
  const page = await open(t, "/phone");
  await page.setViewportSize({ width: 390, height: 600 });
  ok(await page.getByRole("button", { name: "Regenerate" }).isDisabled());
  await say(page, " ");
  await until(async () => !(await page.getByLabel("Message").inputValue()));
  await say(page, `https://example.test/${"long".repeat(500)}`);
  await page.getByText("begins.").waitFor();
  for (const shown of [page.getByText("begins."), page.getByRole("button", { name: "Stop" })]) {
    const { x, y, width, height } = (await shown.boundingBox())!;
    ok(x + width <= 390 && y >= 0 && y + height <= 600);
  }
  equal(await page.evaluate("document.documentElement.scrollWidth"), 390);
  await click(page, "Stop");
  await until(async () => (await lastTurnOf("phone")).status === "stopped");
  equal((await turns.read("phone")).length, 1);
});
