# 2653. Clones of stopped machines pruned their original

**How it showed.** [Entry 2222](2222-a-clone-pruned-its-original.md) argued that no fix can cover them, and the guarantees had been weakened to say so. A second reader checked that argument.

**Verdict.** It has two gaps. A clone of a stopped machine must boot, so it looks like its original after a reboot, and not after any restart. And a prune need not work then: to refuse it costs only storage.

**Fix.** Nodes already carry their bounds on the time through restarts and rolling reboots. A node that has rebooted and gets no bounds from a peer notes the time, and heartbeats spread the latest such time.
A prune is refused until an operator has claimed it with `--abandon-other-copies`. The guarantees' exception is gone.

**Rejected.** To refuse after every moment in which no process ran would stop a single node's daily prune at each upgrade, and teach operators to pass the flag always.
To keep pruned packs for some days only moves the loss to an original that stays off for longer.

**Test.** The case `a-clone-of-stopped-machines-prunes-its-original`. The test of format 6's cold history now prunes with the flag, since its folders are such a copy.

**Cost.** After a power cut of all machines, or a single node's reboot, a prune needs that flag once.

**Still open.** A clone that takes the machine's memory along keeps its boot and its process. If the original is killed before its next mark and stays down, the clone has exactly the inputs of a node that merely ran on.
Only an operator's word at every prune could cover that: `a-live-clone-prunes-its-killed-original`.
