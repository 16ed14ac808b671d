# A stored step lost its usage

**How it showed.** An independent test of turns and adapters found it. A server that died within 100 ms of a step left the turn with no usage (`a-stored-step-loses-its-usage`).

**Cause.** The step was stored at once, and the usage only with the output's next record.

**Fix.** A step's record has the usage so far. Steps and the output are read in no fixed order, and amounts may be negative, so both have a `usage_version`, and the greater counts. Earlier readers ignore both fields.

**Test.** `test_a_stored_step_has_its_usage`.
