# A few frames stalled nodes for seconds

**How it showed.** One frame of 60,000 empty sends to a channel with 1,024 producers caused 133 elections (`heavy-frame`). So did 50 frames of two million empty
headers, whose last bytes came at once (`empty-headers`).

**Cause.** A turn was limited by the bytes that it read, and not by the frames that those completed. And every call on a channel decoded and encoded each of its
producers, on every replica.

**Fix.** A turn also counts the bytes that it parses. A frame above 512 KiB, and whatever a frame has beyond 10,000 items, is postponed, and taken in slices
after the other clients' frames. Slices that took more than 10 ms then rest for as long. Producers are stored at a fixed size, and a call copies them without
decoding.
Even one call with two million headers took too long to decode on a busy machine, so a large request has its headers and messages counted first, and one with far
too many ends its connection with `BAD_FRAME`.

**Test.** The tests in `network/frames.rs`, and `bounds::frames_that_are_postponed_keep_their_order_and_lose_nothing`. The pinned bytes in
`crates/store/tests/store/formats.rs` hold the producers' layout. The stalls themselves are a matter of time, so only the two cases show them.

**Cost.** The disk format of a record with producers has changed, and each takes 40 bytes instead of 19 to 38. A message above 512 KiB waits behind other large
frames.

**A correction.** Slices first had 4,096 items, and `floods::each_flood_is_refused_by_the_name_of_its_limit` then failed in one of two runs. Its flood of retries must pass 8,192
waiting calls, which had become a race between the next slices and the log's sync. A slice now has as many items as one append can have messages, and the test is unchanged.
