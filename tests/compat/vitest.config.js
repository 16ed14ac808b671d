import { defineConfig } from "vitest/config";

/** Those of the suite's tests that are outside its fork and subscription groups. */
const CONFORMANCE_TESTS = 250;

/** A test that is skipped, or that the pattern below leaves out by mistake, must not pass for one that ran. */
const counter = {
  onTestRunEnd(files) {
    const suite = files.find((file) => file.moduleId.endsWith("/conformance.test.js"));
    const passed = suite ? [...suite.children.allTests("passed")].length : 0;
    console.log(`Conformance: ${passed} of ${CONFORMANCE_TESTS} passed.`);
    if (passed !== CONFORMANCE_TESTS) process.exitCode = 1;
  },
};

export default defineConfig({
  test: {
    // Forks answer 501. The suite leaves out its subscription group unless it is asked for.
    testNamePattern: /^(?!\s*Fork - )/,
    // The tests of expiry allow a few hundred milliseconds, and so get the machine to themselves.
    fileParallelism: false,
    reporters: ["default", counter],
  },
});
