# Python 3.10 still skipped messages after a signal

**How it showed.** A variant of `interrupted-next` raised anywhere in the library, every 3 ms. Python 3.10 skipped 19 messages in 1,752 interrupts, and 3.11 and 3.12 none.

**Cause.** [The first fix](361-an-interrupted-wait-skipped-a-message.md) caught the exception two functions deep. Python 3.10 may run a signal's handler after each return, so it could strike in the two above.

**Fix.** The outermost function of `next`, `next_event` and each iterator undoes the call. The variant then skipped nothing in 11,779 interrupts on 3.10, 8,889 on 3.11 and 10,724 on 3.12,
while nodes were killed and an operator suspended the channel. No library can guard the application's own line, between a call's return and the assignment. A `for` loop has no such gap.

**Test.** `test_an_interrupt_on_the_way_out_of_the_library_loses_no_message`.

**Cost.** None.
