# Who may ask over HTTP

## The problem

The console shows every message, from senders that nobody trusts, in the browser of someone with admin rights. `dev` serves it without
tokens, on a laptop whose browser visits other sites.

## Options and choices

- **A cookie or a header.** A cookie outlasts the tab, goes to every port of the host, and needs a defence against forged requests.
  A header needs none. Its danger is a script that is slipped in, so elements are made in one function that takes only text, and the
  page's policy forbids inline scripts and, by Trusted Types, every way to parse markup.
- **Without tokens,** a header that only the page can set stops forged requests, but not a site that points its own name at 127.0.0.1. `Origin`
  does not help, since it then matches, and browsers send no `Sec-Fetch-Site` to such a name over plain HTTP. So `Host` must be known. That
  may refuse a proxy's name, and the answer says which flag to give.
- **`/metrics`:** open, any token, or an admin's. Open is what most servers do, but tells topics and their traffic. Any token would include
  each end user's. An admin's token in Prometheus is more than it needs. So it is closed, and `--open-metrics` is the operator's choice.
- **Too many connections.** To refuse the newest is usual, but then 512 idle sockets would fail the liveness probe and have the node killed. The
  oldest is ended instead. A route that streams for long will need more care than that.
