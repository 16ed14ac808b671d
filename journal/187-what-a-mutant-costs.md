# What a mutant costs

## The problem

`scripts/mutants` rebuilds the broker and a test binary for every mutant, and there are more than a hundred. Most tests fail within a
second, so the builds decide how long a run takes.

## The options

Both were measured with mutants of the core that name a simulator script, in a warm scratch copy, with six threads and no debug
information. The machine had 32 cores and a load of 60 to 180 from other work, so the times are rough.

| Build | One mutant, built and tested | CPU for each mutant of a batch, with the passing runs |
|---|---|---|
| **The tests' usual profile: `opt-level = 2`, incremental** | 8 to 12 s (12 mutants) | 26 s (a batch of 10) |
| `opt-level = 0` for our own crates, with optimised dependencies | 5 to 12 s, median 7 s (47 mutants) | 11 to 18 s (four batches of 8 to 15) |

We expected the unoptimised build to be several times as fast. It is not, because an incremental build optimises again only the parts
that the edit has changed, and every script must also pass once, which takes longer without optimisation. A batch took 12 s for each
mutant with the usual profile, and 10 to 17 s without optimisation.

Compiling all mutants into one binary, behind a switch, would need one build in all. We did not try it: a mutant would have to be an
expression that can be switched at run time, where it is now any replacement of text.

## The choice

The usual profile. The unoptimised build saves CPU but hardly any waiting, and it would need a second profile for the mutants whose
tests run real clusters under load, which unoptimised code can't carry. The experiment changed only Cargo's `--config` arguments,
so no commit holds it.

What does keep a run short is that no mutant names a range of seeds: see [188](188-a-test-for-each-old-bug.md).
