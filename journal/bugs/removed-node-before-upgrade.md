# A removed node exited without salvage during an upgrade

- **Found by** a review of the removal, and then shown on real processes with one node left at 0.2.0.
- **Symptom.** A node that was removed while down returned with the only copy of a write, and exited with 0. That needed a cluster below version 3: an old disk that returned after the upgrade was salvaged.
- **Cause.** Before version 3 a node did not rejoin for its replicas, because an earlier release's coordinator would remove it again at once, for ever.
- **Fix.** Before version 3 it rejoins once per start. Its salvage files then keep it `leaving` until version 3.
- **Limit.** A coordinator of an earlier release can remove it again before it has salvaged anything.
- **Test.** Deleted with cluster version 2, at which a node [can no longer run](../site-by-site-upgrade.md).
