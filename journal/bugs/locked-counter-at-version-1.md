# Counters and path edits of a locked document were refused at cluster version 1

**Found by** an independent test of the upgrade.

**Symptom.** During an upgrade from 0.1, and at a site that serves alone, they got a retryable refusal while the lock was held. Re-locking starved them.

**Cause.** A leader of release 0.1 cannot decode their queue entries.

**Fix.** At version 1 the entry is stored as the body of a put whose CAS condition is never true. This release unwraps it; an earlier leader takes it for a failed write. Its client has then had an ambiguous answer, as for every queued write at a failover at that version. A write that asks for 202 is still refused, because that answer promises an effect.

**Regression.** An independent test of that fix stopped the only upgraded leader, and a node of 0.1.1 dropped the increment without a record. Such a write is now queued only while every node of the site is connected and no connected node runs a release before 0.3.0. That covers a site that serves alone. Otherwise it is refused as before.

**Still open.** That refusal, because an earlier leader cannot be taught the entry. A rollback with the link down can still drop a queued write, whose client gets an ambiguous answer. A loser to the holder is logged with its request instead of a result, because the table for the locked content needs version 2.

**Tests.** `LockUpgradeTest`, `SiteUpgradeTest`.
