# `cluster init` made a node that runs alone one of several

**Found by** an independent test of [2021](2021-a-node-founded-a-cluster-without-its-volume.md), which caused it: `init-founds-a-cluster-that-kills-a-bare-node`.

**Cause.** `init` had to take nodes without `--join` from then on, and could no longer tell that one runs alone. That node stored the description and exited.

**Fix.** The greeting says so, and `init` refuses before anything is stored.

**Test.** `refounding::init_refuses_several_founders_of_which_one_runs_alone`.

The same test found that a plain `runnel cluster init` waited for all three default addresses, and so could not found a single node. It now asks only the first, which names any others.
