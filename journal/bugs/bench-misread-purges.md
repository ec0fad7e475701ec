# `bench` reported purges as dropped writes

- **Found by** an independent test of the tools, with `tombstone_retention=5s`.
- **Symptom.** A run without a fault reported hundreds of `dropped_write` and `version_decreased`, although the feeds showed one verdict for each write.
- **Cause.** A purge clears vector entries. The checker orders a key's states by their vectors, and allowed for that only in a final read.
- **Fix.** If the nodes' counters show a purge, each empty entry after a delete gets back the newest version up to that delete, unless a record or a later state shows that the version arrived afterwards. Without a purge the checks are unchanged.
- **A second bug,** found by a review of that fix. It also filled the vector of the delete's own response, which precedes the purge, and so hid the missing record of any older write from the other site. Only states after a delete are filled now.
- **Limit.** With purges, a dropped write goes unnoticed if it precedes a delete that its target was never seen to hold, and that target then writes the key. A history in which both arrived and were purged has the same responses.
- **Test.** `HistoryCheckerTest`.
