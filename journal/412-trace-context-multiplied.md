# A trace context multiplied an upload by 364 on each disk

**How it showed.** 300 arrays of 950 digits, each posted with 1 KiB of trace context, took 305 MiB on each disk (`trace-amplification`).

**Cause.** Every element is a message, and stored its own copy of the context.

**Fix.** The context is left out if its copies would take more than 64 KiB plus four times the body.

**Test.** `bounds::a_trace_context_is_left_out_where_its_copies_would_dwarf_the_body`.

**Cost.** An array of more than a thousand tiny elements is not traced.
