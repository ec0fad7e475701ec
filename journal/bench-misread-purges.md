# `bench` reported purges as dropped writes

- **Found by** an independent test of the tools, with `tombstone_retention=5s`.
- **Symptom.** A run without a fault reported hundreds of `dropped_write` and `version_decreased`, although the feeds showed one verdict for each write.
- **Cause.** A purge clears vector entries. The checker orders a key's states by their vectors, and allowed for that only in a final read.
- **Fix.** If the nodes' counters show a purge, each empty entry after a delete gets back the newest version up to that delete, unless a record or a later state shows that the version arrived afterwards. Without a purge the checks are unchanged.
- **Limit.** With purges, a write that was dropped without a record goes unnoticed if a later delete covers it: the purge has erased the evidence.
- **Test.** `HistoryCheckerTest`.
