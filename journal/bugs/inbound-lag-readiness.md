# A restarted site was ready while it served replaced documents

**Problem.** After a site's outage, with a backlog on a 2 Mbit/s link, `/ready` answered 200 for over 43 s while the site served
documents that the other site had replaced.

| Decision | Chosen | Rejected |
|---|---|---|
| Who knows the lag | The source, which already computes it | The target cannot see mutations that were not sent yet, and a new stream message would not work beside release 0.3.0, where an upgrade needs the test most |
| Who asks | The leader of partition 0, on demand | Every probed node would make 48 x 48 calls across the link per probe interval, without credentials |
| What crosses | Three values per partition, from cluster version 4 | The full status report, an estimated 600 KB at 1,024 partitions, would fill a slow link. It is used only beside release 0.3.0 |
| A missing measurement | The last one ages, which is still an upper bound | "Unknown fails" would fail a whole site at each change of leader. "Unknown passes" would pass a site that has just started and not yet connected |
| A cut link | `/ready` is unchanged, and `startup_only` stops testing after the first pass | With the continuous test alone, a load balancer would drop both sites during a cut, and the survivor during an outage |

**Result.** On 2 x 3 local nodes with a 6 MB backlog on a 2 Mbit/s link, the plain test passed 25 to 27 s before the lag test, both beside release 0.3.0
and at cluster version 4. HAProxy 2.6 with the backend of docs/failover.md returned no replaced document, and moved back 2 s after the lag test had passed.

**Test.** `InboundLagTrackerTest`, `MonitoringIT.restartedSiteIsUnreadyUntilItsInboundBacklogHasArrived`.
