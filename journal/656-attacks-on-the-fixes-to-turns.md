# Attacks on the fixes to turns that found nothing

Someone who had written none of the fixes in entries 572 and 620 to 628 tried to break them. Entries 650 to 655 have what broke. These held:

| Tried | What happened |
|---|---|
| 30 conversations with stops and interruptions that raced postponements, while servers in both languages were killed or frozen every few seconds | All 2,468 turns ended, and none was parked. No word was lost or repeated, and no final status changed. Early, late and slow watchers agreed with `read`. |
| 3,000 conversations watched at once and dropped, twelve times over | A Python server kept about 2 KiB for each dropped watcher until its follow ended, within 30 s, and nothing afterwards. |
| Reading how the lease of 620 can race the next turn | It can displace that turn's worker, which is an ordinary takeover and counts no attempt. |
| Reading who sees an output's empty first record | Only `Transcript` reads outputs, and it makes no text event of an empty record. |
| Reading whether a watcher can use another's rights, or stall it | Watchers that share a copy have one client, and each reads every record itself. |

The changes to the adapters and the browser's module were read without a finding. Entry 627 was not attacked.
