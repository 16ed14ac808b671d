# An array's tail entered a new stream

**Found by** an independent test of HTTP and quotas, as `an-array-s-tail-enters-a-new-stream`.

**How it showed.** A stream was deleted and made again while an array was being stored in parts. The request got 204, and the new stream began with element 605,000.

**Cause.** Later parts required only that the channel existed.

**Fix.** Each part requires the life that the one before it was stored in, by the new `Append.expected_life`. The request otherwise ends with 504. The field is part of format 7.
A made-up producer would have needed no field, but 1,024 such arrays in ten minutes would have locked real producers out. `expected_last` would fail beside any other writer.

**Test.** `quotas::the_rest_of_an_array_does_not_enter_its_stream_s_successor`.
