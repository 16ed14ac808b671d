# A fix made `cluster init` ignore servers that equal the default

**Found by** an independent test of founding: `init-ignores-servers-that-equal-the-default`.

**How it showed.** Given the three default addresses, it founded a cluster of the first alone.

**Cause.** It compared the option's value with the default, to learn whether the option had been given.

**Fix.** The option is absent unless it is given, and each command applies the default.

**Test.** `refounding::init_asks_all_the_servers_that_it_is_given_even_if_they_are_the_default`.
