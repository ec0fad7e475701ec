# No node could be added once the initial nodes were replaced

- **Found by** an independent test of the operator's procedures.
- **Symptom.** The new node ran, and connected to nobody.
- **Cause.** It dialed only the initial members of its configuration.
- **Fix.** It dials every configured node until it has the table of an initial node, or one with an operator's decision. Another new node's table does not end that.
- **Test.** `MemberRegistryTest`.
