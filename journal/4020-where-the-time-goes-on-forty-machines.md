# Where the time goes on forty machines

## The question

[Last time](1900-tokens-on-forty-machines.md), 3M messages a second on forty machines had a p99 of 9.5 s, and 1.3% of the sends failed when a zone was lost. Since then nodes
[hand over when their input waits](3696-a-node-hands-over-when-its-input-waits.md), background work has a budget, and [leaders are placed by load](3900-leaders-are-placed-by-weight.md).
All of that was tried on one machine, where every node has the same processor, the same disk and no network. These need many:

1. Does `tokens-fleet` now hold 3M a second through the loss and return of a zone?
2. Whose are the slowest 1%: those of a few machines, or of all? Waits were not recorded by node.
3. At which rate of packets is a bare echo sound, and would fewer packets shorten the waits? Longer intervals and fewer agents will show that before anything is built.

Six machines had a p99 of 100 to 350 ms at the same rate for each node, and forty 9.5 s. So it takes the forty, with thirty more for the load as before.
