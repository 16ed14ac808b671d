# The packages, and a cluster for an application's tests

## The problem

Trying Runnel took a Rust toolchain and a build. Both script clients were called `runnel`, a name that belongs to unrelated projects on PyPI and npm.
An application's tests had no easy way to get a cluster, because `runnel dev` needed a fixed port and printed only a table for people.

## The names

The packages are `runnel-client` and `runnel-server`. Python still imports `runnel`. Renaming the module too would have allowed both it and PyPI's
`runnel` in one environment, at the price of `runnel_client.Client` in every program. The docs warn of the clash instead.

## Putting the program into a wheel

| Option | For | Against |
|---|---|---|
| maturin | It is the usual tool, and with zig it can target an old glibc. | It builds the program itself, so the wheel and the tarball would not share one build, and a test would have to wait for another. |
| hatchling, given a built program | The client uses it already. A test can pack the debug build. | We must compute the platform tag, which takes 10 lines. |

We chose hatchling. The tag names the newest glibc symbol that the program uses, so pip refuses the wheel where it could not run. To support older
systems, build on one, or pack another build by naming it in `RUNNEL`.

The npm package has the program itself as its `bin`, with no launcher in JavaScript, so signals reach it directly. It is for one platform. Publishing for several
would need the usual package for each platform behind one that selects among them, and that can wait until something is published.

## Who owns a test's cluster

The fixtures could have started `runnel serve` three times, as the clients' own fault tests do. Each language would then have to choose ports, found the cluster
and clean up. They start `runnel dev --port 0` instead, which does all three with the code that the benchmark uses.

A test runner may die without running its teardown. A parent-death signal exists only on Linux, and neither Python nor Node.js offers it directly. So with
`--supervised`, `dev` stops when its standard input closes. `packaging/test` kills a runner that has restarted a node, and checks that no node and no data remain.
