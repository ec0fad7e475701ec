# A changed link address reverted to the old gateway

- **Found by** an independent review of address changes, and confirmed on real processes.
- **Symptom.** Every `link_address` moved to a new gateway, the old one failed, and no node restarted. Replication resumed. After the shards' connections were reset, only 12 of 32 writes arrived.
- **Cause.** A node [announces the addresses that it started with](node-at-new-address.md) until it restarts. Its peers adopted the old link address from that, although they were connected through the new one. They then dialed the old gateway for as long as their RPC connection lasted.
- **Fix.** A peer keeps the new link address if its RPC connection was dialed there. While it is disconnected, it adopts an announced address only if that accepts a connection.
- **Cost.** One more TCP connection per announcement while a peer is disconnected.
- **Test.** `GatewayChangeIT`.
