# A prompt acknowledgment was missed, so a freeze passed for a cut

**How it showed.** The check of the promises found it ([731](731-the-sixth-check.md)). In about one run in five of `turn-freezes-fleet`, the poison message backed off for 10 minutes instead of being parked.

**Cause.** The kernel gives an acknowledgment's age in its own ticks, so a prompt one could seem older than the probe. It was then believed only after 800 ms, which since [757](757-a-short-cut-parked-a-turn.md) looks like the end of a cut.
That entry blamed a busy machine for the same failure in a TypeScript test, which was probably a wrong guess.

**Fix.** The comparison allows one tick of 10 ms.

**Test.** `a_prompt_acknowledgment_is_seen_although_the_kernel_counts_in_ticks`, with the mutant `freeze-prompt-acknowledgment-is-missed`. It cost nothing.
