# 3157. An operator's time of day hid a holder's span from a leap

**Found by** an independent test of clocks. A holder's suspension for 120 s ended after 8 s, when the cluster followed slow clocks that had been set right.

**Cause.** The record kept only the later of the holder's end and the operator's. On the lagging log that was the operator's time of day, which a leap does not put off.

**Fix.** The record keeps the span's own end in that case. It already had the time of day in another field, so the format is the same. Answers give the later of the two.

**Tests.** `leaps::a_holder_s_span_keeps_its_length_under_an_operator_s_time_when_a_leap_ahead_is_followed`, and the case `a-followed-leap-ends-a-holder-s-span-behind-an-operator-s-time`.
