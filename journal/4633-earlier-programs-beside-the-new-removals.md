# 4633. Earlier programs beside the new removals

**Found by** an independent test. Both bugs are open, and need a program of `38686322`.

- Its server commits a dead remover's record unreported, so a trim has no event, and a conversation stays closed until somebody sends to it or deletes it. The broker cannot tell that server from a later one, and shutting it out would stop turns during an upgrade. Undoing [4600](4600-a-removal-has-one-point-of-no-return.md) would bring back refused deletions that erase text, with no kill needed.
- Its `cluster erase` deletes tombstones, which it takes for empty indexes. The standby is then unfenced, as it always was in that release.

The changelog gives the order of an upgrade that avoids both.

**Test.** The expected failures `test_a_trim_has_its_event_though_an_earlier_server_commits_it` and `test_a_tombstone_outlasts_an_earlier_release_s_erasure` imitate those programs. The cases `an-earlier-server-drops-a-dead-remover-s-work` and `an-earlier-erase-deletes-a-standby-s-tombstones` run them.
