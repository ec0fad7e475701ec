# `conflicts follow` lost a site whose nodes were replaced

- **Found by** an independent test of the clients during membership changes.
- **Symptom.** After all three nodes of a site had been replaced, the command printed no more of its records, and did not exit.
- **Cause.** It reconnected to the nodes that it had read at its start.
- **Fix.** After each failed connection it reads the cluster's nodes again. If that fails, as it did in an independent test that removed the node of `--url`, it asks the nodes that it knows.
- **Test.** `ConflictFollowerTest`.
