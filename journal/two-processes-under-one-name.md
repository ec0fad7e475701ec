# Two processes voted under one node name

An independent test of the operator's tools booted a replaced host beside its replacement. Pauses of the other nodes then
overwrote committed entries.

Each new connection replaced the previous one, so the processes took turns. Each had been admitted once, and voted without
the entries that the other had acknowledged.

The greeting now carries a random process ID. `PeerProcesses` admits one process per name on all channels, prefers the one at
the configured address, and never readmits a replaced one. A node that moves to another address without closing its
connections waits for their 12 s timeout.

Each node decides alone. Two nodes that are configured with different addresses for the name, or that can each reach only
one of the processes, can still admit different ones. Closing that needs the admitted process in the replicated log.

Tests: `PeerChannelTest.refusesSecondProcessUnderNameOfConnectedPeer`, `PeerProcessesTest`.
