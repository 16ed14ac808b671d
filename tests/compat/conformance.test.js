/** The protocol's own suite, as it is published. Successive requests go to different nodes. */

import { runConformanceTests } from "@durable-streams/server-conformance-tests";
import fc from "fast-check";
import { afterAll, beforeEach, expect, vi } from "vitest";

import { Cluster } from "./cluster.js";

/** These make hundreds of synced appends in a row, or 100,000 assertions, so their time is the machine's. */
const LONG_TESTS = /Property-Based Tests|chunk-size pagination/;
const LONG_TIMEOUT_MS = 14_000;
const DEFAULT_TIMEOUT_MS = 5_000;

// Vitest has no timeout for a group that another package defines, so this holds the other tests to its default.
vi.setConfig({ testTimeout: LONG_TIMEOUT_MS });
beforeEach(({ task }) => {
  if (task.timeout !== LONG_TIMEOUT_MS || LONG_TESTS.test(task.fullName)) return;
  const began = performance.now();
  return () => expect(performance.now() - began).toBeLessThan(DEFAULT_TIMEOUT_MS);
});

fc.configureGlobal({ seed: Number(process.env.PROPTEST_RNG_SEED ?? 1) });

const cluster = await Cluster.start();
afterAll(() => cluster.stop());

runConformanceTests({ baseUrl: cluster.url });
