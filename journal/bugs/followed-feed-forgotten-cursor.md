# A followed feed accepted a cursor from a forgotten history

- **Found by** an independent test of the clients.
- **Symptom.** After a restore that forgot unshipped writes, `follow=true` with a later cursor got 200 and omitted every change until the partition's sequence had passed the cursor. Without `follow` it got 410.
- **Cause.** A followed feed polled without confirming the leader. A deposed leader can be behind a valid cursor, so such a poll returns an empty page for a cursor that is ahead.
- **Fix.** Both feeds poll confirmed leaders until each of the client's cursors has reached one.
- **Test.** `FeedSessionTest`.
