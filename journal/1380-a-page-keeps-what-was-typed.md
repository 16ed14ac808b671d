# 1380. A page keeps what was typed

**The problem.** In Chromium, a message that was sent offline or before a reload vanished from the chat and from the tutorial's page. A stop waited 30.6 s behind a message that got 429
(`a-stop-waits-behind-a-rate-limited-message`). Six tabs blocked every send, a double click stopped two turns, and a suspended conversation looked as if it ran.

Only the stop was measured. It takes 0.0 s in that case now.

| Question | Chosen | Instead of, and why not |
|---|---|---|
| Where unsent messages live | `Conversation.pending` | Every page would write the same code. As turns with a new status they would reach pages that do not know it. |
| Through a reload | An option, `storage` | By default it would leave text in the browser, and send it for whoever logs in next in that tab. |
| A stop behind a message | It waits a second, and then names the turn that the page sees | Overtaking at once would miss the message's own turn when messages interrupt. Overtaking without a name could end the wrong turn. |
| A double click | The page ignores a click whose `detail` is above 1 | A time limit in `stop()` would drop the second of two calls that a program means. |
| Six tabs | A hidden tab loads the conversation every 10 s, unless the host is known to use HTTP/2 or 3 | Sharing one stream among tabs helps only one conversation, and Web Locks need TLS. Dropping the stream altogether would end notifications from the background. |
| A suspension | A field, `suspended`, from the inspect that already finds a parking | An old page would take a new status for a finished turn. |

**What failed.** The first version gave the connection up only if the page's own navigation had used HTTP/1.1, and seven tabs still hung. The likely cause is that a page from the cache names no protocol. The test passed once the rule was turned around.

**What stays.** Six visible conversations still use up the connections of HTTP/1.1. Closing a tab loses its pending messages.
