# 5377. An object that had moved in its list came back as a copy

**Found by** reading, beside [4962](4962-a-context-lost-changes-and-references.md). A tool chose one of a customer's orders, and a newer order came first in the next attempt's list. A later edit of the chosen one then missed the list.

**Cause.** A link was made only if the same index had equal data.

**Fix.** Otherwise it goes to the list's only element with equal data, if there is one.

**Test.** `test_an_object_that_has_moved_in_its_list_stays_one`.
