# 2652. `AWS_CA_BUNDLE` was ignored

**How it showed.** It was a lead from a reading of the code. With that variable set, a bucket whose certificate comes from a private authority was refused.

**Cause.** Neither the library for S3 nor our transport read it, although AWS's own tools do.

**Fix.** The transport trusts that file in place of the system's authorities. It is read like every other PEM file, and one that can't be used is refused with its cause.

**Test.** The case `a-bucket-s-own-authority-is-ignored`.
