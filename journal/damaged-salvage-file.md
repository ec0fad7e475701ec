# A damaged salvage file blocked a removal, or lost its tail

- **Found by** a review of the removal. The second symptom was found by reading the decoder, and shown by a unit test.
- **Symptom.** `remove-node` waited for ever, and blamed the link. If the damage was in the header of a later gzip member, the file counted as complete, and was deleted after its first items.
- **Cause.** Only the node's log named the read error. `GZIPInputStream` takes a malformed header for the end of the file.
- **Fix.** The last member must end where the file does. `remove-node` names an unreadable file, and completes once the operator has moved it away. Completing by itself would lose writes silently.
- **Open.** The file's intact members are not reinserted. The order of a key's writes is derived from the whole file, and no reinsertion of a part was attempted. The writes remain in the readable copy.
- **Test.** `SalvageDirectoryTest`, `PendingSalvageIT`.
