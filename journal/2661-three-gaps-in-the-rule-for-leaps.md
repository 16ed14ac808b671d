# 2661. Three gaps in the rule for leaps, of which one is open

An independent test of the fixes in entries [2650](2650-one-rule-for-leaps-of-most-clocks.md), [2651](2651-time-jumped-before-its-lead.md) and [2657](2657-a-false-leap-widened-reads-for-good.md) found them. The first two were caused by those fixes.

**An old error of the other sign hid a correction.** Clocks that had leapt ahead were set right in a pause, and new streams expired at once. Unchecked bounds may not shrink an error, but that compared only sizes.
An error in the other direction now counts at once: `unchecked_bounds_shrink_no_error_but_show_one_in_the_other_direction`.

**A short leap back refuted a correction.** Reads since a time then left messages out for good. Clocks that were behind had counted as having come back.
Most must now be heard within their bounds: `a-short-leap-back-forgets-a-correction-s-dates`.

**Open: the uncorrected nodes return first.** Three of five fast clocks are set right while no node runs. The other two come back first, see no leap, and end what was due meanwhile: `clocks-corrected-in-a-gap`.
A roll call after every gap would cover only half a second's difference, and was not tried. To cover any, nodes would have to hear most members' clocks agree before the time moves on.
Two of five nodes, or two of three with one wrong clock, could then end no suspension on time, although the guarantees require that.
