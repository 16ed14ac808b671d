# 1363. Unusable keys, issuers, and prefixes that end in a word

**One unusable key spoiled its set,** so a running node kept the keys that the set withdrew (`one-unknown-key-keeps-a-withdrawn-one`). Such a key is now skipped, as RFC 7517
asks. A set that leaves no usable key is taken by a running node, since keeping the old ones is the unsafe side, and refused at a start, where an error helps more.
A file that is malformed or holds a secret still changes nothing, because a half-copied file must not lock everybody out. That now raises an alert.

**Issuer and audience** are checked only when given. No default can be right, and `runnel token create` makes tokens with neither.

**A grant for the prefix `alice` covered `alice2`.** The options:

| Option | Why not |
|---|---|
| Match only up to any punctuation | `alice` would cover `alice-smith` and `alice.b`, which are other users. |
| Treat a prefix as a path, with `/` | It breaks `eu-` and `user:7:`, which followed the manual's advice to end with a separator. |
| Warn | Most tokens are made by an issuer that sees no warning. |

So such a token is refused, which its issuer notices with the first one. `starts_with` keeps the old meaning for those who want it.
