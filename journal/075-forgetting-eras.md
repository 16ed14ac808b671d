# An era is forgotten when a later one outdoes it

## The problem

Each change of a topic's `idle`, `history` or groups added [an era](002-the-record.md) to every shard's summary, for good. A summary
is written whole at each checkpoint. A script that switched `history` by day and by night would have grown it by 730 eras a year.

## Options

1. **Drop eras that no record is in.** Exact, but it takes a scan of the index, whose result every replica must agree on. And one
   abandoned channel keeps all the eras since its last message, which is the common case.
2. **Refuse changes beyond a limit.** A topic would then be stuck with its last settings until it was deleted.
3. **Merge old eras into one floor** for `idle` and one for `history`. A suspended channel survives one era and dies in the next, and
   a new group starts at what is held at that moment, so the merged era gives other answers.
4. **Drop an era whose work a later one does anyway.** All that an era does to a record is to take away what is older than two
   moments: its end less `idle`, and its end less `history`. If a later era's two moments are no earlier, and no group is added
   in between, walking a record through the first changes nothing in the result.

## The choice

The fourth. It looks at no record, and is a function of the log. Between two additions of a group there remains at most one era for each
pair of values, and a group that is added and later removed, with nothing else changed, leaves none. A property test walks every record
that it ever stored through both lists. It fails if any of the three conditions is left out.

We had hoped for a constant bound, and there is none without a scan. If groups keep replacing each other, each addition keeps the eras
before it: some channel may have lain untouched since then, and where the new group starts in it depends on them. Such an era is the
topic's settings once more, about 50 bytes with short names.
