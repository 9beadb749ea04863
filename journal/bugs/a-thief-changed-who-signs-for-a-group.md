# A thief of the keeper's key could still change who signs for a group

[Approvals](../approvals.md) limit the changes to a roster's servers. A review went through the roster's other fields, and tried each in the simulator.

| The thief changes | What happened | What was done |
|---|---|---|
| `reaches`, which says on which councils a server may have sat | The keys of eight invitations signed a view that gave the thief all ten slots of a group. Their servers' own keys were in force, but only their own groups had renewed for that. So on more than 21 servers, the former keys still signed above the views of other groups | With trustees, every group renews when the key of an invitation ends |
| `founders` | Servers took the roster. With one founder the grid counted as unfounded, and ten of 13 servers crashed after a restart. With one server listed ten times, the first view gave it every slot | The founders stay as they are under one approval |
| The section `eight-sign-from` | Four signatures made a certificate again, and the thief may admit three servers | It stays as it is under one approval |
| Capacities, spots, zones and handicaps | No file was lost | Nothing |

Freezing `reaches` would not have been enough. The thief can also move a server onto a council by its spot or capacity, and an honest roster changes councils too.
The price is that a large grid with trustees renews all its groups after each batch of new servers, where it renewed only theirs.

The founders are not frozen for good, because two copies of the keeper's folder can each have admitted a tenth server. Joining those now needs the trustees, and so does joining two that enabled `protocol-6` at different times.
A thief who held a signed approval that a machine had not yet seen could still show it such a change, until [approvals came to name the past](a-thief-lowered-quotas-and-borrowed-an-approval.md).

The tests are in `tests/keepers/test_approvals.py`.
