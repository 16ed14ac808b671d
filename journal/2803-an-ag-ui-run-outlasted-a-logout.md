# An AG-UI run outlasted a logout

**How it showed.** A review of the documents' caveats found it. A user whose session had been withdrawn went on receiving a running answer.

**Cause.** A page's stream ends every 50 s, and its next request logs in anew. AG-UI's clients do not reconnect, so `authorize` was asked again with the first request, which still had its user.

**Fix.** The router keeps each request's scope as it arrived. A run sends its headers through the application again, to a route of the router that only checks access. If the router would not let that request in even at the start, the two have different logins, and only `authorize` is asked.

| Option | Why not |
|---|---|
| End the run after 50 s | It would cut every long answer off. |
| Repeat the POST, or its own dependencies | They may charge the user. The router's are run at every reconnect anyway. |
| Copy the scope as the route has it | It keeps a user that middleware sets only for a valid session. |

**Cost.** One request inside the process for each run, and one more every 20 s.

**Test.** `test_a_run_ends_at_a_logout`.
