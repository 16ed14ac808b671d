# A token that may only watch saw the reasons of failures

**How it showed.** `inspect` and `list` gave a `read` token each group's `failure_reason`, which often holds an exception's text.

**Cause.** The answer was the same for everyone who may ask.

**Fix.** A group's reason is given only to a caller who may consume that channel for that group. `?call=inspect` over HTTP never had it.

**Test.** `bounds::a_failures_reason_is_shown_only_to_whoever_may_consume_for_its_group`.

**Cost.** A monitor that shows reasons needs `consume` or `admin`.
