# Text was cut inside characters

**Found by** an independent test. All four of a holder's polls of Japanese text were not UTF-8, and its successor began with half a character.

**Causes and fix.** The node cut a streaming body wherever a read or 64 KiB ended, and a body of over 1 MiB at that size. Both are now cut between characters. And nothing was held back from a holder's plain reads.
Now it is, as from its events, and a holder that begins inside a character gets its first bytes while their message is retained.

**Cost.** Such a holder's first read looks up the message before. **Tests.** `a_holder_s_plain_reads_and_polls_have_only_whole_characters`, and `text_is_cut_only_between_characters_and_never_joined_beyond_a_limit`.
