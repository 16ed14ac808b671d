# 5203. The dependencies and their advisories

`cargo-deny` 0.19.0 ran against RustSec's database of 1 January 2027 (`4aa6f0f0`), for the first time against a real one.

| Finding | Decision |
|---|---|
| No vulnerability beyond the parser of protobuf 2, which was excused already | |
| `chrono` is unmaintained | Only `object_store` uses it, so it goes when that drops it. Excused. |
| `humantime` is unmaintained, under a new id | Excused as before. Another parser would accept other spellings of durations in flags and stored configurations. |
| `target-lexicon` has Apache-2.0 with LLVM's exception, so the check of licences failed | It is used only while the Python client is built. Allowed. |

The clients' dependencies are still unchecked. npm's audit endpoint refused the request, and the only copy of PyPA's database at hand ended in October 2024.
Each of those clients needs only its language's protobuf library.
