# Repeated pulls filled a narrow link

**How it showed.** A tester of the core found it. In `repeated-pulls-fill-a-link`, 120 MiB were not copied in 183 s over 40 Mbit/s, although the link had carried 911 MB.

**Cause.** A pull was repeated every 500 ms, and each repeat brought the whole chunk again. The next chunk waited behind those copies, and earned more of its own.

**Fix.** A pull is repeated after twice the time that the last chunk took, or that this one has taken so far, between 0.5 and 5 s.

**Test.** `chunks_that_are_slow_to_come_are_not_pulled_again_and_again`, with the mutant `transfer-pulls-fill-a-link`.

**Cost.** After a cut, a transfer can take up to 5 s to go on, where it took 0.5 s.
