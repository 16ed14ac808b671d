import type { NextConfig } from "next";

export default {
  // This folder is inside a larger repository, which Next.js would take for the project.
  turbopack: { root: import.meta.dirname },
  agentRules: false,
  experimental: { cpus: 2, agentUpgrade: false },
} satisfies NextConfig;
