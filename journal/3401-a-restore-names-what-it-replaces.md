# 3401. A restore names the cluster that it replaces

**Problem.** A plan replaced the clusters that its archive knew, and counted above the numbers that its archive had. So two restores from two archives both went on. And a restore or a salvage
under fast clocks began a generation that no archive had seen, so the next restore gave out lower fencing tokens. Two forks that share no record can be ordered only by a clock or by an operator.

| Option | Result |
|---|---|
| Always leave a margin above the clock | It is a guess at how wrong a clock can be. Four generations cover 51 days. |
| Bound the step of a salvage | Two salvages of one state would get the same numbers. |
| Ask the operator, and record what can be known | Both commands gain a flag. |

**Choice.** The third.

- `--replace` takes the id in service. A mistyped id has no backup in the archive, so it is refused too.
- A plan is refused while a cluster that it replaces has restored a node, and has neither a backup nor a successor in the archive. `--above` is the operator's word for its numbers.
- A salvage of a cluster with backups writes to the archive twice: before its order, and again with its number. One write afterwards would miss a command that dies in between, while the seat already serves.
  An unfinished or damaged record refuses plans until the next backup. The first attempt rewrote one file, and the case under fast clocks still failed: a folder's files are written once.
- A client ends when other clusters have answered at every address that it knows. That covers an operator who names the wrong id.

**What remains.** `--ignore-backups`, a wrong `--above` and a wrong id are an operator's word, like a false vouch. A salvage whose survivors never heard of the cluster's first backup does not ask for the archive.
