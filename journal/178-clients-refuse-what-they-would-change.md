# Clients refuse the input that they would have changed

**The problem.** Python's `append(channel, {"role": "user"})` stored the dict's keys. `create_topic(groups=[])` added a group. An append that
was fenced with `STALE_EPOCH` returned normally, so a replaced writer carried on. Reading every public method of the three clients found more.

| Client | Input | What used to happen |
|---|---|---|
| All | A lease of over an hour, or a follow that waits over 30 s | The broker shortened it. |
| All | An append with the mode `NEW` and messages, to a channel that exists | The call was ok, and the messages were dropped. |
| Python, TypeScript | A negative duration, as in `idle=-1` for "never" | It became 0, which expires a channel at once. |
| Python, TypeScript | Headers given as a list of strings | Each string was split into a name and a value. |
| Python, TypeScript | `read` with a limit of 0, or `tls` as an empty string | It read a full page, or connected without TLS. |
| Python | A set of messages, a header's value of `None`, a timeout of NaN, a `datetime` without a zone | Any order, an empty value, a timer that can't be ordered, and local time. |
| TypeScript | Half of a surrogate pair in a body, a header, an order or a producer's id | It became U+FFFD. |
| TypeScript | A misspelt option, or `force: "false"` | The option was ignored, and the deletion was forced. |
| Rust | An empty topic or group | It meant `default`, or every group in an operator's call. |

All of these are now refused, except that `groups=[]` creates a topic without groups.

| Question | Chosen | Instead of, and why not |
|---|---|---|
| An unmet condition | A refusal, with a code for each verdict | A result that is false when unmet is still missed by a bare `await`. |
| Where that is decided | In the libraries | A refusal on the wire carries only a code and a text, and HTTP needs the last position and the producer's state. Rust's `try_append` keeps the verdict for it. |
| `expected_last=None` | Refused | `inspect` gives `None` for a channel that does not exist, and passing that on would turn the condition off. |
| A topic without groups | Create it with `default` in `remove_groups` | A new field would do what the broker already could. |

These options were reasoned about, and not measured.

**Wrong guesses.** Refusing negative durations broke every follow, because both libraries passed what was left of a wait through the same
function and relied on its rounding up to 0. Refusing `group` on a TypeScript `send` broke a test that shares one options object among its
calls. That is reasonable use, so `send` and `inspect` accept it.

**What stays.** Durations are rounded up to whole milliseconds, and a loan's deadline is capped at 49 days. Rust uses the wire's types, in which
a `limit` of 0 means a full page, an empty `add_groups` means `default`, and an `expected_last` of `None` means no condition.
