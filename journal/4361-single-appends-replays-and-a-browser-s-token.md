# Single appends, replays, and a browser's token

The timed figures are from an AMD EPYC with 32 cores that ran nothing else. The profiles of the replay and of the browser's token are from a shared machine.

## Python's replay: 3.1 to 3.5 s, and now 1.9 to 2.4

A replay of 1M chunks took 3.6 to 4.3 s on the shared machine, of which only 2.3 to 2.8 were CPU. **Its call for the page ahead was never ahead.** The core made it on time, but a call leaves only with the host's next `Flush`, and that came after the application had taken the whole page.
The bridge now keeps a page's events back until that `Flush`, and puts them behind its writes. Python also compared a tail's tag with 35 others before its own, and now with four.
The two were not timed apart, and the earlier figure is from another machine ([4172](4172-lines-replays-and-go.md)).

## Single appends: 180,000 to 195,000 a second, and the target is missed

At 200,000 offered, the HTTP threads take 70 to 77 of the 91 to 99 µs, and the leaders answer in 4 ms. Of those threads' samples, 38% are in the kernel, and 7% in waking the caller alone.
The largest entry of our own binary is the allocator's miss in the cache, with 4%, since 4,096 requests are under way at once.

A POST to a stream now bypasses the router, its future no longer has room for every other kind of request, and constant headers are checked when compiled. That future had 7 kB, and was copied several times.
These had about a tenth of the samples. **The change was not timed by itself.** Earlier builds took 98 to 113 µs on other days' machines.

| With that change, 4 to 6 s of 200,000 a second | Steal, in s | Taken | p99, ms | µs |
|---|---|---|---|---|
| The defaults | 0.2; 0.3 | 180,000; 195,000 | 637; 196 | 97; 91 |
| Five HTTP threads instead of eight | 0.1 | 180,000 | 435 | 87 |
| Appends wait up to 5 ms for each other, instead of 2 | 1.0 | 187,000 | 296 | 92 |
| Two clients instead of eight | 4.2 | 164,000 | 893 | 96 |
| Three clients, 4 ms and six threads | 4.2 | 170,000 | 651 | 88 |
| The defaults, and a load whose threads share nothing | 0.6; 0.3 | 179,000; 180,000 | 465; 444 | 99; 99 |

None takes more than the better run of the defaults. **My guess that the load was the limit was wrong,** though its commit says so: it now takes 7.1 cores instead of 7.7, and the rate is the same.
The HTTP threads run on 14 cores and wait for 6 more, while 15% of the machine is idle. I did not find out why those cores go unused.

## A token that a browser reads: 40 to 44 µs, and the target is missed

The 53 to 59 µs of [3840](3840-the-standing-follow.md) were of a build with assertions. I changed nothing here. Of 38 µs in a profile, 11 were the HTTP threads' kernel time, 10 their own code, 15 the engine and 1 the log.
No function of ours has 1%. A target of 30 would need two fifths of our code's time to go, so fewer events remain the only way: with a flush interval of 100 ms a token takes 13 to 14 µs.
