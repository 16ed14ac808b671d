# Commands committed a pipe's buffer

**Found by** an independent test. After `consume | head -1` the group's next message was number 3,873. `work` and `turns consume` did the same.

**Cause.** A write to a pipe counted as delivery.

**The options.** Refusing a pipe without `-n` would end `consume | jq`, and leave `consume -n 100 | head -1`. Handing over one message at a time would cost a wake-up for each.
But a reader reads again only when it has used what it took. So each printout's last message is written alone into an empty pipe, and the printout is committed when that has been taken too. The printout's parts of 4 KiB have gone.

**Costs.** There are two waits for the reader in 64 KiB, and one for each message of `work`. A parent that reads only after the command has ended now waits for ever.
The command sees only the next program, so in `consume | cat | head -1` it is `cat` that has had the messages. A socket counts as a file.

**Tests.** `pipe.rs`, and `consume_and_work_commit_nothing_that_the_reader_of_a_pipe_has_not_come_to`.

**Measured** once into `wc`, at a machine's load of 60, with a debug build after and a release build before. `consume` of 200,000 lines took 0.28 and then 0.31 s, and `work` of 5,000 took 0.83 and then 0.97 s.
