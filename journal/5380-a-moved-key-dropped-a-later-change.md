# 5380. A key that had moved in its dict dropped a later change

**Found by** an independent test. One tool took a key out of a dict and put it back. After an approval, a later tool's replacement of that dict was dropped.

**Cause.** No change had the order of keys ([4962](4962-a-context-lost-changes-and-references.md)), and a digest depends on it.

**Fix.** A step also stores which keys have moved to a dict's end. A replay moves them if the dict has the keys that the step found, in their order. An earlier build finds another digest there, and passes over it.

**Left.** Over 16 KiB of moved keys in one step are not stored.

**Test.** `test_changes_model.py` now moves keys, and compares their order.

**Afterwards.** An earlier build took such a change for a deletion if it had changed that path already, as an independent test showed. The path now ends with an empty tuple.
