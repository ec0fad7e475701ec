# SDKs lost a site that was serving

- **Found by** an independent test of the SDKs.
- **Symptom.** With two nodes drained, the third one's crash left running Java and Node.js applications without a route for good. An application that started against a restarted, isolated node stayed with it.
- **Cause.** The map gave a KV port only to leaders, or to the answering node if it knew none. Both SDKs ask only those ports for later maps, and never return to their seed nodes.
- **Fix.** A node that knows no leader lists every member. From cluster version 3, each announcement says whether its sender accepts clients, and the map also lists those nodes. A leader that loses its last partition without a lease is removed at once, so a pause stalls clients no longer than before (client-protocol.md). A node that appears or withdraws without an election starts a map epoch, except at an isolated node.
- **A regression.** At first a silent node left the map without a new revision, because an isolated node would otherwise outrank the majority's map. An independent test crashed a drained node, and `waitUntilReady` of connected clients timed out. Now the nodes that still lead a partition start that epoch, once they have heard half of the site again. Without that condition, a further independent test made an isolated leader outrank the majority.
- **Limit.** A client that has seen every node of its map fail cannot find a node that was down at that time. Listing failed nodes would make `waitUntilReady` hang.
- **Tests.** `NodeBackendTest`, `MapEpochTest`.
