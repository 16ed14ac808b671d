# Restores from two archives both went on

**How it showed.** A review of the documents found that their promise had been narrowed to one archive. A machine of the first restore met the second, and went on serving its clients.

**Cause.** A plan lists the clusters that its archive knows, and neither archive knows the other's plan.

**Fix.** Both list their original, so they can tell that they are rivals. A description has the time of its plan, and that of its control group's first entry. One rival replaces the other if both of its times are after both of the other's.

| Option | Result |
|---|---|
| The plan's time alone | One wrong clock lets a forgotten machine stop the live cluster. |
| Both stop | So does any forgotten machine. |
| Each plan is recorded in every archive | The second archive is used just when the first is lost. |

**Limit.** If the times overlap, either cluster has not yet had a leader, or an earlier build made either plan, nothing says which is later, and the two only refuse each other.

**Tests.** `replaced::the_later_of_two_restores_from_different_archives_replaces_the_earlier`, and `identity::tests`.

**Since then.** This fix and its tests have been [undone](3207-times-can-t-order-two-restores.md).
