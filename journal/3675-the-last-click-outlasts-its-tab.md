# The last click outlasts its tab

**Problem.** Tabs told each other of clicks only while both were open ([3600](3600-breaking-the-last-click.md)). With the servers dead, approve in one tab, leave it, click Decline or Stop in another, close that, and return.
The refund ran in 3 of 3 tries in Chromium: once for each button, and once for a tab that stayed but heard nothing, which stands for one that thaws.

**Options.** I built only the last.

- *Keep the replies themselves in `localStorage`.* Any tab could send the last one, but so could the next user of the browser, and the text would stay there.
- *Record the time of each click, and send no older reply.* It trusts a clock that can go back. A stop must write, which a full storage refuses, and a record that expires lets the old approval through again.
- *Send a reply only while its own random mark is in `localStorage`.* Chosen. A later reply or stop removes the mark, which needs no room. Whatever loses a mark, such as its expiry or a logout that clears the storage, holds the reply back, and the page says so.

A mark has the address, the turn's id, the wait's name and a time, and no value. It goes when its reply ends, or after 30 days when any conversation is next opened.

At first a wait had one key, whose value was the mark. In one of the older tests a Decline was then never sent. The likely cause is that the replaced tab still read its own mark there, and removed the Decline's,
since `localStorage` has no lock between tabs. Each mark is now a key of its own.

**Costs.** The closed tab's own Decline or Stop is not sent, so the turn goes on waiting. The same answer in a second tab also replaces the first tab's, since a mark does not say what was answered.
A reply that could get no mark, in a blocked or full storage, is sent as before: refusing it would leave such a browser no way to reply.

**The abandoned function** of 3600 gets no expected failure. It has received its message, so the commit is right, and the manual tells a program that abandons a function to cancel its wait.

**Tests.** `test_the_last_click_outlasts_its_tab` and `test_a_closed_tab_s_reply_is_sent_by_no_other_and_expires`.
