# A restore stopped at a transaction record

- **Found by** an independent test of the fix for [transactions](transaction-side-effects.md), before its release.
- **Symptom.** A backup of 0.2.0 that held a `_txn:atr-` document could not be restored.
- **Cause.** The guard also refused writes of the whole attribute.
- **Fix.** It refuses only edits of its fields, which is what the SDKs send.
- **Test.** `KvPathCommandTest.acceptsRestoreOfTransactionRecord`.
