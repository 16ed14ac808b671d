# Drains or back-offs

[3440](3440-a-death-never-parks.md) removed isolation, last attempts and drains without measuring the design that has them, and left two cases failing.
One poison message may delay no innocent turn by a minute. So did the drains have to come back?

## Both designs on real processes

`34fe1255` stands for keeping the drains, since its innocent turns fare the same whether the poison message is parked or backs off for ten minutes.
A cell has the longest delay of an innocent turn, and in brackets the servers killed. Each is one run on four shared cores of a very busy machine.
A "+" means that the scene ended first. `34fe1255` was a release build, and the others were dev builds.

| Servers | Kills after | Running answers | Drains (`34fe1255`) | Back-offs alone | Back-offs and a short isolation |
|---|---|---|---|---|---|
| 1 | 0.3 s | 1 of 90 s | 10 s (4) | 14 s (5) | 12 s (5) |
| 1 | 0.3 s | 40 of 90 s | **127+ s** (4) | 37 s (8) | 25 s (5) |
| 1 | 15 s | 1 of 90 s | 32 s (4) | 11 s (5) | 12 s (5) |
| 1 | 15 s | 40 of 90 s | **126+ s** (4) | 13 s (5) | 13 s (5) |
| 3 | 0.3 s | 1 of 90 s | 0 s (4) | 0 s (5) | 1 s (5) |
| 3 | 0.3 s | 40 of 90 s | **127+ s** (4) | 10 s (5) | 12 s (5) |
| 3 | 15 s | 1 of 90 s | 1 s (4) | 2 s (5) | 4 s (5) |
| 3 | 15 s | 40 of 90 s | 9 s (4) | 11 s (5) | 8 s (5) |
| 1 | 1 to 7 s | 20 of 20 s | **93 s** (4) | 14 s (11) | 18 s (10) |
| 3 | 1 to 7 s | 20 of 90 s | 15 s (5) | 14 s (10) | 11 s (10) |
| 1 | 1 to 7 s | 40 of 200 s | **127+ s** (4) | Over 60 s | **69+ s** |

The drains break the minute in five scenes, because innocent turns reach their last attempts together and then run one after another. So they stay out.
The last scene fails in every design, and stays a known issue.

But the drains were better among many poison messages. In `poison-parks-a-bystander`, `34fe1255` finished the harmless job after 13, 13, 14 and 18 s, and back-offs alone not in 120 s.
There a worker borrows all ready channels as it starts, and dies at once. The harmless job's deaths then repeat just as the others' do, so no rule about durations can tell them apart.

## How much isolation to bring back

I tried rules in a throwaway model, with 16 or 40 seeds. In each, a client that borrows a suspect declines some offers for 10 s, half of that for the next, and so on.
A cell has the median and the worst of the seeds' longest waits in seconds. The model ends at 330 s.

| Suspect | Declined meanwhile | 20 poison messages, restarts of 0.5 s | Of 3 s | 1 server, 40 answers, one slow poison message |
|---|---|---|---|---|
| None | | 43, 330 | 214, 330 | 10, 25 |
| In a crash loop | All with a death | 38, 69 | 47, 64 | 10, 25 |
| Three deaths | All with a death | 21, 46 | 38, 66 | 82, 84 |
| Three deaths | Fewer deaths | 6, 41 | 43, 330 | 10, 25 |
| Three deaths | Fewer deaths but not new channels, or in a crash loop | 21, 46 | 44, 67 | 10, 25 |
| **Three deaths** | **Fewer deaths, or in a crash loop** | 6, 41 | 46, 63 | 10, 25 |

- **Declining equals brings the old fault back.** The neighbours of one poison message all have the same count, and must not wait for each other.
- **Halving gained nothing** over one stretch, and delayed more answers beside an irregular message. So a client has one stretch in a minute. A worker that dies has a new one.
- **8 s did about as well as 10 s,** and keeps within the 10 s in which the checker wants an idle member to be lent a channel. So that rule needs no exception.
- **A new stretch after each death of a separate handler** was written and dropped. Responses that merely break off could then keep new turns out for long.

With this the case passed four times of four with its old limits, after 15, 21, 35 and 41 s. That is still slower than with drains, probably since a poison message that was borrowed a moment earlier still kills the job.
The simulator's test of that scene passes without isolation too, in its three seeds. Only the client's own test catches that mutant.

## The review

**Old logs.** I copied the folder of a `34fe1255` node after each of seven deaths: crashes, crashes after the deadline, and a silence that left a channel awaiting its parking.
Both builds gave the same groups for all 21 channels. Three of the folders are now a test.

| Changed test | Verdict |
|---|---|
| `turn-freezes-fleet` | "Not parked" could not fail. It now requires that the turn is postponed, and passes. |
| Five deaths in place of three or four, there and in `poison-kills-workers` and `poison-behind-a-relay` | Right. A message that is never parked is tried again, and the table of back-offs allows five in that time. All pass. |
| The three tests of `worker_deaths` that were edited after failing | Right, and they pass. Twice the time makes the limit of six deaths stricter, and the holder only keeps woken servers from a new overrun. The Python tests cover the skip that one lost. |
| `parked-turn-loses-text` | The port could not be set up, since its fourth death repeats none. It parks by `fail` now, and passes with its old check. |
| `stop-during-a-suspension` | It still waited for deaths to park. It waits for a crash loop now, and passes in Python. |
| `poison-parks-a-bystander` as an expected failure | Wrong. The system is fixed instead. |
| The deleted tests of last attempts, drains and doubtful parking | They went with their mechanism. |
