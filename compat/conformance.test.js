/** The protocol's own suite, as it is published. Successive requests go to different nodes. */

import { runConformanceTests } from "@durable-streams/server-conformance-tests";
import { afterAll, vi } from "vitest";

import { Cluster } from "./cluster.js";

// The suite's property tests make hundreds of synced appends in a row, and Vitest's 5 s would judge the disk's speed.
// This limit still catches a long-poll that waits in vain, which takes 15 s.
vi.setConfig({ testTimeout: 14_000, hookTimeout: 60_000 });

const cluster = await Cluster.start();
afterAll(() => cluster.stop());

runConformanceTests({ baseUrl: cluster.url });
