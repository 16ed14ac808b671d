# 4614. The routers took different requests

**Found by** an independent test. Python took `M%FCller` and `M%F6ller` for one name, and passed on a 64-bit id that a TypeScript handler rounded.

**Cause.** Each router had its own checks.

**Fix.** All three give the body to the engine's `check_body`, which is one more call within the process. Python decodes the raw path strictly, as the others' libraries do. `turns.send` still takes any number.

**Test.** `test_the_router_refuses_names_and_bodies_that_would_change`, and the test in `body.rs`.
