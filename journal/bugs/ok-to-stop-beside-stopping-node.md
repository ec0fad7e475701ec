# `ok-to-stop` counted a node that was stopping

- **Found by** an independent reading of the operator's tools.
- **Symptom.** While one node waited for queued writes after SIGTERM, the command approved the stop of a second.
- **Cause.** A stopping node votes until it exits, and nothing told the other nodes that it would.
- **Fix.** The check asks each node of the site, and excludes those that are stopping. It asks before it collects the replicas: an independent test showed that in the other order, a node that exits in between counts as healthy. A later review found that the leader's report could still vouch for a follower that had just exited, so a follower now counts only with a report of its own.
- **Test.** `RollingRestartIT` and `SiteReplicasTest.countsNoFollowerWithoutReportTowardQuorum`.
