# The browser's module told the page the wrong outcome

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `rejected-but-stored` | The page was told 409, and the message was stored and answered. | The first attempt waited in a frozen server, and the refusal of the second was taken as final. | After an attempt with no clear answer, any failure of that id is an `UnknownOutcome`. |
| `stop-is-dropped` | `stop()` succeeded and sent nothing. | It named the turn that the page saw, and a page whose server has frozen sees none, or an old one. | A page that sees no turn, or not its own last message, sends a stop without an `id`. |
| `redirect-taken-for-stored` | `send()` succeeded after a redirect to a login page. | Any 2xx counted as success. | A message needs its own id in the answer, and a stop needs 204. A stream that ends without any event is reported to `onError`. |

A stop without an `id` is not safe to repeat, since a late copy would end the next turn. So it carries a random `key`, and readers ignore a key that they have seen.
Naming the page's own last message instead would have missed a turn that another device began.

**Tests.** The three tests in `turns.test.ts` that begin with "a page", and `test_a_repeated_stop_with_a_key_ends_no_second_turn`.

**Cost.** The `stop` record and route have the new optional field `key`. A server of an earlier version ignores it. A stop in an idle conversation now stores a record.
