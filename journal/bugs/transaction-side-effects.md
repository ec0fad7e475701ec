# A transaction aborted an application or left a document

- **Found by** an independent test of the SDKs.
- **Symptom.** A transactional read ended a Node.js process with SIGABRT. A transactional insert failed, but left a replicated `_txn:atr-` document.
- **Cause.** The SDKs build transactions from ordinary path commands, of which the node accepted the first.
- **Fix.** `TransactionGuard` refuses the transactional read, and the attribute writes to the SDKs' own `_txn:` records.
- **Test.** `KvPathCommandTest.refusesFirstCommandsOfTransaction`.
