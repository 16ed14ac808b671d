# A large message to a crowd

**How it showed.** One message of 1 MB to 24,000 watchers on 1,500 clients took a node of 2 GiB to as much as 1.8 GiB. With one worker the peak was 500 MiB.

**Cause.** Nearly all of those answers are read from disk. `Untaken` bounds what has been read, but the first worker ended that count when it posted a result to another, whose
mailbox does not count results. Each step's results are then copied twice, into other threads' heaps, before `--max-buffered-bytes` sees them.

Development builds ran on a busy machine, with one load process. Each figure is one run, in which the node chose its number of workers.

| Design | Peak, MiB | Delivered in 20 s |
|---|---|---|
| Before | 503; 1,286 | 24,000; 24,000 |
| Before, and the allocator returns freed memory at once | 1,011 | |
| A turn gathers 8 MiB, not 128. **A wrong guess.** | 490 | 8,912 |
| Results stay counted until their worker takes them | 1,182 | 24,000 |
| The same, and the allocator returns freed memory at once | 742 | |
| **The same as the fourth, with 8 MiB of results, not 32** | 411; 438 | 22,028; 17,959 |

The smaller turn made results from disk count as overfed, so they were dropped and read again. The count alone gained nothing that one run shows, and the smaller bound was not run without it.
The last two runs were side by side, beside other tests, so whether the bound costs throughput is not known.

**Left open.** The node still gives each of 1,500 connections a megabyte, and then closes some for `--max-buffered-bytes`. They lose nothing, but the work is done again.
Reserving room for large answers, as [3740](3740-large-frames-take-turns.md) does for large frames, would end that.
