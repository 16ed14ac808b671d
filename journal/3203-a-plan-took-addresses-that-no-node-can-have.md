# A plan took addresses that no node can have

**How it showed.** An independent test of the operator's tools gave the lead. `restore plan --nodes 'a:1, b:1'` recorded a member at ` b:1`, and so did a URL.

**Cause.** Only the port was checked.

**Fix.** The host must be an IP address, or have only the characters of a name. It need not resolve where the plan is made.

**Test.** The refused plans in `backups::`.
