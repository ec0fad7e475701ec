# A discarded replica took acknowledged data with it

An independent test of the manual's hazards ran `cluster recover` and then started the two intact disks. All 20 conflict
records and 20 queued puts were gone, and unshipped writes were saved but not applied. After `site serve-empty`, two
histories displaced each other in the same way.

`WriteSalvage` read only the backlog, and nothing read its files. It now also saves the lock queues and the conflict log,
with the rows of unapplied entries. `SalvageForwarder` sends each file to the partition's leader, which accepts it once its
merge has ended. A record is inserted unless its ID exists. A write lands under its own version if that is the highest,
and is otherwise logged, unless the history holds it or its successor.

An independent test of this fix found that the merge's retained timestamp cannot tell which writes the history holds: a second
recovery raises it, and a queue lowers it. The [lineage](salvage-fork-point.md) tells it instead.

Ranking the histories was not needed: either may win.

Costs and limits:

- A replica copies its conflict log before it is rebuilt, which delays a recovery that needs it for a quorum.
- Reinsertion needs cluster version 3 and the link.
- A queued edit or conditional write is logged as its request. Evaluating it could apply it twice.

Test: `SalvageReinsertionTest`.
