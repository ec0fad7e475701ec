# A damaged salvage file blocked a removal, or lost its tail

- **Found by** a review of the removal. The second symptom was found by reading the decoder, and shown by a unit test.
- **Symptom.** `remove-node` waited for ever, and blamed the link. If the damage was in the header of a later gzip member, the file counted as complete, and was deleted after its first items.
- **Cause.** Only the node's log named the read error. `GZIPInputStream` takes a malformed header for the end of the file.
- **Fix.** Every byte must belong to an intact member. `remove-node` names an unreadable file, and completes once the operator has moved it away. Completing by itself would lose writes silently.
- **The intact members** were at first not reinserted, because one stream read the whole file. Each member is now verified separately, and the forwarder sends the intact ones. A gap in a key's writes can add a record, but cannot suppress one. If the set of intact members changes, the transfer starts again.
- **Finding the next member.** A stored block can contain a document that is a gzip file, even another salvage file. So each header's time field holds a hash of the file's random name, which the search requires. Readers ignore that field.
- **Cost.** One more pass over each file. The damaged batch, of about 64 KiB of writes, remains only in the readable copy and on the other discarded replicas. In a renamed file, only the members before the damage are found.
- **Test.** `SalvageDirectoryTest`, `PendingSalvageIT`, `reproductions/damaged_salvage_file.py`.
