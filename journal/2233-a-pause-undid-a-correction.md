# 2233. A pause undid the correction of most clocks

**How it showed.** An independent test of the fix in [entry 2223](2223-corrected-clocks-moved-resume-times-and-expiry.md) set two of three fast clocks right. One of those nodes crashed, and the other paused. Streams and suspensions then ended early.

**Cause.** Only a node's memory kept the lead up while half of the clocks showed it, and a moment without a peer cleared that.

**Fix.** The logged lead stands until a majority of the clocks rules it out. A clock that is not heard rules out nothing. The same goes for the end of a leap ahead.

**Tests.** `leaps::a_correction_of_most_clocks_stands_while_one_of_them_is_down_and_another_pauses_or_restarts`, and the case `a-pause-undoes-the-correction-of-most-clocks`.

**Cost.** After a false leap back, resume times wait until most clocks are heard to be right.
So beside a node that is down, one clock that stays back keeps them waiting, which is open: `one-wrong-clock-keeps-a-leap-going`. To end that, the log would have to say which clocks had shown the lead.

**Still open.** An independent test of this fix found two gaps, for which no fix has been tried. The majority is of the clocks that a node hears or has as witnesses, and not of the cluster's: `some-of-seven-nodes-miss-the-correction-of-most-clocks`.
And only memory keeps a leap ahead up for new messages: `a-restart-forgets-clocks-that-were-set-forward`.
