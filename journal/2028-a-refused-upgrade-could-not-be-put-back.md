# An upgrade that the other nodes refused could not be put back

**Found by** an independent test of upgrades: `a-refused-upgrade-cannot-be-put-back`.

**Cause.** The folder was stamped when it was opened, before any peer had been met.

**Fix.** A node with a folder of an earlier format greets every member first. If one refuses it, it waits without a broker until most members accept it.
If nobody answers it goes on, or the one folder that has survived a disaster could never be opened.

**Test.** `stored::a_folder_keeps_its_format_while_the_other_nodes_refuse_the_upgrade`.

**Cost.** The first start after an upgrade takes up to 2 s longer, if members are silent.
