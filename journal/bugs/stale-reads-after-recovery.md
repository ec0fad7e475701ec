# Old documents served with the link up

**Found by** an independent test of the recovery tools, and a reproduction of the manual's hazards. After `cluster recover`
on a lagging survivor, reads returned `count=1` although both sites had served `count=100`, and CAS writes on that value
replaced the newer one at both sites. Two old disks beside a replica that had not restarted did the same, as did a restored
site whose handshakes took over 1 s.

**Cause.** `StaleReadGuard` waited for the handshake only during the first second in which a process followed a leader.

**Fix.** Whether to wait, and for how long, now follow from evidence.

- Raft marks a replica's history as unconfirmed when any replica of the group restarts. Only an entry of a current leader
  that has completed its handshakes clears the mark. A leader logs one when a follower has recovered, so the restart of
  one node delays no later failover. A forced recovery is known from the partition's header.
- The wait lasts while the partition's leader at the other site confirms frames. A site that is reachable but has no
  such leader ends it after 3 s, because a local request must not depend on that site's majority.
- A paused leader could continue its term with two old disks as followers. It now needs a quorum to report to them.

**Cost.** After all replicas restart, reads and conditional writes wait for the whole handshake, and get a retryable error
after 4 s. They wait for it again when the link returns, if the partition has served without it. If the link fails within
3 s before or during that handshake, they wait up to 3 s instead of 1 s. No format changed.

**A site without a leader.** An independent test of the fix showed that a restored site still served old documents while the
other site was reachable but had no leader. Waiting for one would stop reads after a plain power loss too. A leader that has
had no handshake now asks every node there, each 400 ms, for its replica's stream positions (`ProgressExchange`). A replica
that has restarted applies nothing without a leader, so it adds the header differences of its log (`LogPreview`). Even an
uncommitted entry there proves what this side once sent or acknowledged. Such a proof causes the refusals of a merge, and
nothing durable: the handshake still decides. This adds two frame kinds to cluster version 3.

An independent test found that this also refused reads after `site serve-empty`, which accepts the loss. Such a partition
asks nothing.

If no reachable replica there has seen the forgotten writes, or none answers within 3 s, the restore looks like a power loss.

**One restart beside a site without a leader.** An independent test showed that the restart of one node then delayed reads by 3 s
when it led again: the interim leader could complete no handshake, so it confirmed nobody. A leader whose own history was confirmed
at its election now logs a header flag when a follower has recovered, which confirms like a handshake. That leader already serves
on the same evidence. A leader that starts unconfirmed clears the flag in its first entry, so restored disks confirm nothing. The
flag needs cluster version 3. A leader also logged no confirmation for a follower that it admitted before any request for a report
had arrived. It now does, at every version.

**Tests.** `StaleReadTest` and `RestartBesideLeaderlessSiteTest`.
