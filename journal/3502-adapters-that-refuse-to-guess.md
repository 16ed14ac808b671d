# Three guesses of the adapters are gone

**Which run is this?** A run without a name was known by its order. Rules about waits, steps and the handler's lookups in `turn.steps` tried to notice a skipped run, and each round found a case that they missed. A cause outside the turn leaves no trace at all.
A default name lost, since two runs of which the first is skipped would share it. `name` is now required. `_lookups.py` is gone, and `_runs.py` has half its lines.
Only `"default"` adopts the steps of an old run without a name. Any other name is refused beside them, since starting afresh would repeat approved tools.
Removing the hook before a wait broke `gather(wait, step)`, which had relied on that hook's `await` to let the step begin. A wait now yields once itself.

**Which changes of state has the page had?** AG-UI's input does not say. A mark in the metadata of the page's own message needs no storage, but trusts each client to send it back. So the page's state goes into a header of the message, and a repeat starts from it.
The header is left out above 32 KiB, since every message would add that to the conversation. A token with only `read` cannot see it. A repeat then gets `RUN_ERROR`, and a first request is recognised by a read of the latest turn before the send.

**Was this Claude session deleted?** If the SDK gives up a session's first batch, the store cannot tell whether another server has deleted it since. Listing it could bring it back, and omitting it made `continue_conversation` take another session.
The listing now raises and names it, which reverses [2440](2440-a-kept-batch-refused-a-projects-listing.md) for that one state. At a quota, deleting the named session lets the listing through.

I also tried another server's resume while a later batch is kept. It loads the session up to the last confirmed batch, and the kept one is then dropped, on both servers. The SDK had reported that batch as failed, so nothing confirmed is lost.
Refusing would need a stored mark before each run, and a dead server's mark would block the session. That is unchanged, and `test_another_server_resumes_a_session_from_its_last_confirmed_batch` pins it.
