# 3781. An identity provider's tokens

## Problem

In a trial as an adopter, a URL in `--token-keys` was taken for a file, a token with only groups and scopes was refused, and any token listed every topic.

## Keys

A thread fetches with `reqwest`, which the program already had, and the verifier looks at the result once a second, as it does at a file. So the rule still holds that no verdict follows the news of its key's withdrawal.

| For a token with an unknown `kid` | Result |
|---|---|
| Refuse it until the next minute's fetch | A client gives up 3 s after `UNAUTHENTICATED`, so a provider that signs with a new key at once would end holds. Not built. |
| Have its check wait for a fetch | One thread checks all tokens, and anyone can make up a `kid`. Not built. |
| **Answer `UNAVAILABLE` until a later fetch has ended** | Chosen. Clients retry that, and a forged token is still refused in the end. Fetches are 3 s apart at least. |

Keys in memory alone would not outlast an outage in which a node restarts, so the last set is a hidden file in the data folder. A node with no keys does not start: it would win elections and then refuse every client.

## Roles

With roles, a token's own `runnel` claim is ignored. Some providers let a client's owner add claims, and the file would then not say who has what.

My first idea for a changed file was to close every connection, as if all keys had gone. Grants now name the thumbprints of their roles beside that of their key, so the check that existed closes only those that rest on a changed role.
HTTP's cache of verified tokens would have kept a refusal until the token expired, so it is dropped whenever keys or roles change.

A token without a role leaves the verifier with no grant rather than as an error, so that the audit log has its subject.

## Seeing only one's topics

A client keeps one description, by version, and applies differences to it. Filtering alone breaks when its token gains a topic: the version is the same, and later differences lack the topic, since it has not changed.

| Option | Result |
|---|---|
| No differences for limited tokens | Every agent server would get all shards at each change. Not built. |
| A hash of the view beside the version | A difference for another view must be dropped, and a client whose connections renew at different moments could then stay behind. Not built. |
| **A limited token's difference lists all of its topics** | Chosen. They are 128 at most, and usually two. |

Reading the callers found two traps. `turns.open` creates `TOPIC.output` if it does not see it, so a grant on a topic shows that one too. `channel purge` without `--topic` would have succeeded on the visible topics and left a user's data in the others, so it now refuses.
