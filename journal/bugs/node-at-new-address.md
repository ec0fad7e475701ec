# A node could not return at a new address

- **Found by** an independent test of the operator's procedures.
- **Symptom.** `add-node` waited for ever for a node that was added again at another address. Only a restart of the other nodes made them read it, and at a site of three, `ok-to-stop` refuses that while one node is unreachable.
- **Cause.** A node read the other nodes' addresses once, at its start.
- **Fix.** It reads them from `node.json` every second, as it does the users. A changed address starts a map epoch, so that connected SDKs follow.
- **A regression.** The first version adopted an address at once. An independent test copied the files before the restart, as the manual says, and SDKs were sent to a port without a listener. An address is now adopted only when the connected node reports it, or when the node is disconnected and that address accepts a connection.
- **Several addresses at once.** In another independent test, the first node that restarted dialed the others at addresses that they did not use yet, and stayed isolated. A node whose file names new addresses for itself now tells its peers its current ones. A peer accepts them only if it expects the node at exactly those new addresses, and has not reached it there. Without the second condition, a further test let a replaced host with the new file take its name back. A first form of that condition counted a connection at any address, so a gateway that already accepted on the new route stalled replication after a short link outage.
- **Rejected.** Trusting the address that a node announces. Configuration files may name a proxy or gateway instead, and a replaced host that boots again would take its name back.
- **Test.** `MemberRegistryTest`, `PeerChannelTest.remembersAddressAtWhichItReachedPeer`.
