# A read since a time began early while half of the members were unheard

**Found by** seed 2000022530060, as soon as the clock's judge was strict again ([5201](5201-judges-that-excused-too-much.md)). All clocks were right.

**Cause.** A leader that hears half of the members' clocks or fewer dates its messages in unlimited doubt, since most clocks may have been set. A read since any later time then gave all of them.
That takes four or more members, and a shard that serves without most of them. The doubt ends when they are heard again, or removed. An independent test found that dead members count until then, so the error now names `node remove`.

**Fix.** Such a read waits for up to 3 s, and is then refused with `UNAVAILABLE` if the clocks are still unheard. A read from before the doubt, or of a channel that has been idle since, is answered as before.
It does not wait until its deadline, since its client's changes of the channel wait behind it.

**Cost.** If most clocks have really leapt meanwhile, the doubt stays until the cluster follows them. Those reads then take 3 s, and begin early as in any leap.

**Test.** `a_read_is_refused_and_does_not_begin_early_while_half_of_the_clocks_are_unheard`.
