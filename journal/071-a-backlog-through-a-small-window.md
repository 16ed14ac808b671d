# A backlog through a small window

## The problem

Seed 103950 at ad085bd: a hold had 1,935 of 2,221 messages when its 10 s ran out. We had blamed turns of 50 ms and sockets of 2 KB.
Both guesses were wrong: the 50 ms were the application's pace, which healing ends, and the socket was not the limit.

The client had drawn a window of 254 bytes, and its messages cost 900 on average. So fewer than two went in each round trip. In the
last 9.70 s of the seed's own log, 1,734 messages took 936 round trips:

| From | To | Simulated time |
|---|---|---|
| A delivery leaves | The application has taken it | 4.63 s |
| That | The credit reaches the broker | 4.21 s |
| That | The next delivery leaves, read from disk | 0.87 s |

Every credit was for a whole window or more, so none lingered in the library.

## The options

- **Read ahead while the window is full.** At best that saves the 0.87 s, which is 170 messages, and 286 were missing.
- **Deliver past the window, or credit early.** Either breaks promise 9.
- **Correct the test.** It required a rate that promise 9 forbids.

## The choice

The limit is still 10 s for the whole backlog. It now leaves out the time from a delivery that fills the hold's window to the credit
that opens it, and each time no more than the seed's slowest round trip and 2 ms. A broker's every delay counts as before, and a credit
that never comes earns nothing. The judge's rule, that each delivery starts the count again, would have been much looser.

With that change alone, the seed passes at ad085bd.
