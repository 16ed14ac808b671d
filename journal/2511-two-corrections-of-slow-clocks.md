# Two corrections of slow clocks still make reads leave out messages

**Found by** an independent test of the fixes of clocks. Both are open, and no fix was tried. The causes are from reading.

**`a-bare-majority-s-leap-ahead-is-not-followed`.** Three of five slow clocks are set right. The last node out of quarantine follows at once, and its clock then fits. The others count only two dissenters, so they never follow, and they stop widening reads.

**`clocks-that-fall-back-forget-a-correction-s-dates`.** `NoLeapSince` drops a leap's dates as soon as the clocks are back at their old time, and nothing restores them if they leap again. `056c9901` caused this.
That fix stays, since the bug before it needed only one passing leap, and this needs most clocks to be wrong twice by the same amount. To wait before dropping the dates would narrow it.
