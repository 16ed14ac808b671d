# A console suspension was not logged

**How it showed.** An independent test of the operator's tools found it. A suspend took effect after its browser had gone, and no node logged it.

**Cause.** The request's task wrote the line, and is dropped with its connection.

**Fix.** A task of its own makes each change and logs it, also if the outcome is unknown.

**Test.** The case `a-console-suspension-is-not-logged`.
