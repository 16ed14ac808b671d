# 4738. `useRunnelChat` dropped an unsent message

**Found by** an independent test. A message that had failed in an outage looked sent, and vanished at the next message or a reload.

**Cause.** `sendMessages` discarded all other failed messages, and nothing was stored by default.

**Fix.** A failed message stays in its place until it is sent again or discarded, and `sessionStorage` is the default. It is not sent again by itself, since the user may have typed it anew. Only one that the server has refused with 400 or 413 yields to the next.

**Cost.** Unsent text stays in the tab.

**Tests.** "a message that has failed stays in its place", and in Chromium "a message outlasts an outage and a reload".
