# `ok-to-stop` approved an outage

- **Found by** an independent test of the operator's procedures.
- **Symptom.** An isolated or restarting node approved the stop of a majority. Beside a full node, an approved stop made the site refuse every put.
- **Cause.** A partition on which no node reported counted as independent of the stopped nodes, and a full node as a healthy voter.
- **Fix.** A leaderless partition is unsafe unless the stopped nodes report that they do not hold it. Full nodes do not count.
- **Test.** `SiteReplicasTest.partitionWithoutAnyReportMayDependOnEveryNode` and `SafetyChecksIT.stopIsUnsafeBesideFullNode`.
