/** The protocol's own suite, as it is published. Successive requests go to different nodes. */

import { runConformanceTests } from "@durable-streams/server-conformance-tests";
import { afterAll } from "vitest";

import { Cluster } from "./cluster.js";

const cluster = await Cluster.start();
afterAll(() => cluster.stop());

runConformanceTests({ baseUrl: cluster.url });
