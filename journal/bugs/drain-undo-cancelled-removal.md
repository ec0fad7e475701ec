# `drain --undo` cancelled a removal

- **Found by** an independent test of the operator's tools.
- **Symptom.** The command made a leaving or removed node a member again, and a running `remove-node` then waited for ever.
- **Cause.** It sends the same request as `add-node`, and `remove-node` waited only for the state `removed`.
- **Fix.** It refuses a node that is leaving or removed. `remove-node` exits with 1 if its node is admitted again.
- **Test.** `NodeRemovalIT`.
