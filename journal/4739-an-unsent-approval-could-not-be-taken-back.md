# 4739. An unsent approval could not be taken back

**Found by** an independent test. Approve in an outage removed both buttons, and a message did not hold it back. After Stop the buttons returned, and an error stayed although nothing had run.

**Cause.** Any pending reply was shown as given, an owed stop was not looked at, and a reply that the user had replaced counted as an error.

**Fix.** The call stays `approval-requested` while its reply cannot leave, and offers nothing once a stop is owed. A message stops the turn of an unsent reply at once. A doubt is cleared when its turn is seen to have ended.

**Cost.** None.

**Tests.** "an approval that has not left the page yields", and in Chromium "an approval in an outage can be taken back, and no refund is made".
