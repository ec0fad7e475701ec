# Two processes voted under one node name

An independent test of the operator's tools booted a replaced host beside its replacement. Pauses of the other nodes then
overwrote committed entries.

Each new connection replaced the previous one, so the processes took turns. Each had been admitted once, and voted without
the entries that the other had acknowledged.

The greeting now carries a random process ID. `PeerProcesses` admits one process per name on all channels, prefers the one at
the configured address, and never readmits a replaced one. A node that moves to another address without closing its
connections waits for their 12 s timeout.

A further independent test found that the other site still accepted both processes, which closed each other's connections and
stalled the node's streams. It now admits one too. It does readmit a replaced process, because no vote depends on that.

Each node decides alone, so two nodes that reach different processes could still admit different ones. From cluster version 3,
an admission barrier therefore names the admitted process. Replicas store those names (`AdmittedProcesses`), and send them
ahead of vote requests, reports and snapshot offers. A process that learns of a successor recovers again, as after a boot. That
is a restart with an intact disk, which the model covers.

A leader also names itself, and appends a barrier for a follower that recovered by reports. Until the other voter has that
barrier, its transport refuses the earlier process, because the recovery needed its report.

Tests: `PeerChannelTest.refusesSecondProcessUnderNameOfConnectedPeer`, `PeerProcessesTest`,
`ForkedGroupTest.keepsEntriesIfNodesReachDifferentProcessesUnderOneName` and `keepsEntriesOfProcessThatReplacedAnotherByReports`.
