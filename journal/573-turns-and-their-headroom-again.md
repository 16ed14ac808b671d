# 573. Open: turns still wait once their headroom is used up

[Journal 460](460-a-borrower-passed-every-limit.md) left two flaws. Turns wait once the unread backlog has passed the borrower's headroom (`turns-use-up-their-headroom`), and that headroom is itself an
exception to the limits. We looked for one fix for both, on paper. None of these was built.

In the case, 80 MB are unread under a limit of 1 MiB. A turn ends only when its `end` is stored. So any fix must let that record pass the limit, commit 79 MB of unanswered messages first, or store the record elsewhere.

| Option | Why not |
|---|---|
| No bound for a borrower, or one for each channel | It ends the waiting by making the exception wider. |
| Count only what borrowers have added | It passes this case, but keeps the exception, and answers behind a long queue can still use it up. |
| An append that also commits, and passes if the channel's backlog does not grow | `start` can commit nothing, and an answer is usually longer than its question. |
| Commit first, and keep the work alive with a ticket in the output topic | The limit would then hold back no sender. A loan ends once it has caught up, and attempts, parking and the protection from expiry all go by the first unread message. |
| Keep `start` and `end` in a channel of an unlimited topic | This would fix both. But readers agree on whether a stop came before a start only because both are in one channel, and two channels neither expire nor are deleted together. It is a new format for transcripts, in two languages. |

The last is the one to build. Until then nothing is lost, and raising the limit lets the turns go on.

[Entry 764](764-an-old-backlog-used-up-the-headroom.md) has since built the second option, which mends this case.
