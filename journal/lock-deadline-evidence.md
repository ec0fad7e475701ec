# Evidence for a lock's deadline

`bench` reported two kinds of P4 violations that the product had probably not committed: 13 in the `transfer` scenario, which then
lost its locks, and 2,805 at [full size](full-size-0.4.0.md), all at clients whose network was saturated.

## A lost majority

The checker suspended the 10 s only while all but one of a site's nodes refused connections. `transfer` kills a source while the
receiver accepts connections but [does not vote yet](../core/raft/README.md#the-restarted-replica-rule). Those partitions have no majority, and
P4 counts from its return. Whether the old check failed depended on the source's restart: with one of about 4 s, a run passed with a longest delay of 4.8 s.

The source now stays down for 10 s, so the case always arises. Meanwhile, the scenario writes to every partition, and notes those that do not answer within 6 s. Only their
deadlines move, to the moment at which the source accepts connections, so its log replay and the elections count. Their number
may not exceed that of the recovering replicas before the kill. A count taken after the kill was 0 beside two leaderless partitions; by
reading, a replica with an incomplete log counts only while it knows a leader.

With 5,000 locks and a load average of 130, 150 partitions had no majority for 19 s. None of 6,102 deferred writes was late, and the longest took 6.4 s.
The logs of the 13 violations were not kept, so their cause is inferred.

That version exempted the partitions without a leader. **Its next run failed**, with twice the documents and a load average of 130 to 240. Eleven writes were late, and eleven unconfirmed; three of each were printed.

- The late ones landed 12 to 14 s after the kill, before the source's return. Their partitions had a leader, and by the counts (803 recovering replicas, 318 without a leader)
  a second voter that still lacked its data. Such a partition has no majority either, hence the writes as probes.
- The unconfirmed ones were read 15 s after the source's return, when 856 partitions beside an emptied node had to elect leaders. A restarted replica does not vote for
  5 s beside an empty one, and the check counts that time too. How much of the rest was the machine's load is unknown.

## A slow client

The checker timed a write from sending the release to receiving the answer, and took that for both bounds.

| Option | Result |
|---|---|
| Trust the nodes' `lock_drain` histogram | Not built. It omits a late expiry, a failover and the commit, and the product would judge itself |
| Use the versions' timestamps | Not built. They date an arrival, but no landing and no unlock |
| Report the server's duration, as Couchbase does | Not built. It cannot say whether the rest was spent before or after |
| **Each timed request gets its node's monotonic times of arrival and completion** | Chosen. The checker still decides which lock was in force and when it ended |

The client bounds the offset between the two clocks by its fastest request and response on that connection, widened by 100 ppm. It uses
the earliest possible arrival and the latest possible completion, so a write passes only on an upper bound, and is late only on a lower one.
A client that was never fast keeps its old bounds, and its writes are unconfirmed.

Time in a node's socket no longer counts, as the request has not arrived. A replicated write has no response, so it is still timed by
reads. A slow client can no longer make it late, but can leave it unconfirmed. It also notices the write's arrival late, which
can attribute it to a later lock; for such clients the nodes' `lock_drain` is the only evidence.

| Test of the checker, with 100 locks of 5 s | Late | Unconfirmed |
|---|--:|--:|
| The old client is paused for 16 s | 25 | 17 |
| The new one, three runs | 0, 0, 0 | 29, 18, 0 |
| The new one, while the nodes start each drain 10.5 s late | 127 | 41 |

In the first two of those three runs, connections were closed during the pause, which leaves local writes unconfirmed too. The third pause began about a second into the load.
