# 605. The system kept megabytes for each client that did not read

**How it showed.** By reading, and then in `/proc/net/tcp`. Linux takes up to 4 MiB for a socket whose other end does not read. `--max-buffered-bytes` did not see that, so a few thousand connections could
use up the machine's memory for TCP, which the links between nodes need too.

**Cause.** Only the HTTP port limited those buffers.

**Fix.** On Linux, a client's socket takes no more while it has 32 KiB that it could not send, and the rest waits where it is counted. That goes for both sockets of a relay too. What is on its way is not limited, so a long link
keeps its speed. Once a client's connection is closed, the system gives up what is left after 10 s without progress.

**Test.** `bounds::what_a_client_leaves_unread_does_not_pile_up_in_the_systems_buffers`, with the mutant `bounds-system-buffers-unlimited`.

**Cost.** A slow reader's answers take more and smaller writes. About 100 KiB for each connection is still not counted, and nor is what the system has received and the node has yet to read.
