# 2655. A leap ahead that was followed ended spans early

**How it showed.** It was a caveat of the documents. Ten minutes after slow clocks had been set right, the log's time jumped. Suspensions for a duration, back-offs, leases, ttls, `idle` and `history` all lost that much.

**Cause.** A span is stored as its end on the log's clock, and nothing told such a jump from time that had passed.

**Fix.** The clock notes the time to which it has followed a leap, and heartbeats spread that. A leader's time stands still until a new command has moved the log there. Each topic then begins an era, and a record that enters it puts its spans off by the leap.

**Rejected.** To count spans from the leapt clocks would make a false leap of a day lengthen them by a day, and would not help earlier ones. To catch up by running an eighth fast still ends each a ninth early.

**Tests.** `leaps::spans_keep_their_lengths_when_a_leap_ahead_is_followed`, and the two properties of forgetting eras.

**Cost.** Every topic is counted again after such a leap. If all virtual machines were suspended with their monotonic clocks, spans end late by that long.
