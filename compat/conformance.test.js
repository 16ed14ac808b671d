/** The protocol's own suite, as it is published. Successive requests go to different nodes. */

import { runConformanceTests } from "@durable-streams/server-conformance-tests";
import { afterAll, beforeEach, expect, vi } from "vitest";

import { Cluster } from "./cluster.js";

/** Property tests make hundreds of synced appends in a row, so Vitest's default would judge the disk's speed. */
const PROPERTY_TIMEOUT_MS = 14_000;
const DEFAULT_TIMEOUT_MS = 5_000;

// Vitest has no timeout for a group that another package defines, so this holds the other tests to its default.
vi.setConfig({ testTimeout: PROPERTY_TIMEOUT_MS });
beforeEach(({ task }) => {
  if (task.timeout !== PROPERTY_TIMEOUT_MS || task.fullName.includes("Property-Based Tests")) return;
  const began = performance.now();
  return () => expect(performance.now() - began).toBeLessThan(DEFAULT_TIMEOUT_MS);
});

const cluster = await Cluster.start();
afterAll(() => cluster.stop());

runConformanceTests({ baseUrl: cluster.url });
