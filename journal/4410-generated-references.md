# The references of commands, errors and metrics are generated

## The problem

`docs/reference` and `docs/internals` had 383 KB. Much of it said again what a help text or a module's comment says, and the copies had drifted.
The grammar of a record in `storage.md` lacked the writers, the overtimes and what borrowers have added, which the comments in `encoding.rs` and `form.rs` have.
`semantics.md` said that a forgotten producer's `seq` of 0 is taken as new, beside a test that such a repeat is not stored again.
The hand-written page of commands had no section for `certs`, and listed no flag of `turns serve`.

## The options

| For | Tried or weighed | Outcome |
|---|---|---|
| Commands | `clap-markdown` as it is | It leaves out environment variables, which are how containers are configured. So the test adds each to its option's help first, and hides the options that all calls share. That gave 58 KB, and 56 KB with each option on one line. |
| | A renderer of our own | Not built. It could have merged the options that `topic set` and `restore plan` repeat, for a few KB. |
| Metrics | Scraping a real node | Not built. A family that has no series yet, such as `replica_lag_entries` on one node, shows no labels, and a test against processes is slower. `deploy/monitoring/check` already scrapes a cluster, and now looks each name up in the generated page. |
| | Encoding one made-up status through the real registry | Chosen. It needs no process, and fails if a family has no series. |
| Errors | The comments of `enum Code` in `runnel.proto`, with each code's own message | Chosen. The Rust client's documentation gets the comments too. |

`expect-test` compares each page, prints the difference, and rewrites the page with `UPDATE_EXPECT=1`. A page is written by hand down to a marker, which names the command.

## What it gave

The two folders have about 225 KB, of which 77 KB are the three generated pages. The aim was 190 KB. The page of commands is the miss: it grew from 29 to 56 KB,
because it now has every command and option. The pages that are written by hand keep the shape and the invariants, and link to the modules for formats, steps and thresholds.

## A wrong guess

I expected to move much text into the code. Nearly every module of the store and the shard already opened with its format or its protocol, in a newer form than the manual's.
What had to move was the commands' behaviour, the notes on error codes, and a few keys of the benchmark's report.
