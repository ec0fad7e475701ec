# Rules 11 and 13, as modelled

Rules 11 (expiry) and 13 (migrated writes) were written before any code or model. `check_expiry.py` (6 scenarios, about 200,000
states, 16 mutants, 6 s) and `check_migration.py` (2 scenarios, 375,289 states, 9 mutants, 12 s) check them for one
document. The central idea of each holds: an expiry with the same version beats no write, and a copy with the source's
timestamp needs no new case in rule 3. The first wording left these holes. Each was found while writing the model; the
mutant shows the violation.

## Rule 11

| First wording | What goes wrong | Mutant | Correction |
|---|---|---|---|
| "No request sees a document after its expiry", by comparing the time on each read | The next leader's clock is slower, and the document returns | `read-commits-nothing` | The request commits the expiry step before its answer |
| Silent on who purges, although both sites made their own tombstone | The origin purges, and an older write that is still on the link revives the key | `both-sites-purge` | Rule 7 applies to the *version's* receiver |
| Rule 7's marker removes "the tombstone" | The origin may still hold the live document: its sweep lags, or it was locked. Ignoring the marker leaves the sites different, and removing it silently hides it from the feed | `marker-needs-tombstone`, `marker-skips-expiry` | The marker expires it first |
| "Merges treat an expired document as its tombstone" | Rule 10 takes one version with two contents for a reissued version. A restored site's live copy then revives the other site's tombstone, and a replay gets a conflict record. Comparing by the clock does not help while the clocks differ | `merge-compares-states`, `tombstone-drops-expiry` | The tombstone keeps the expiry time, which tells it from a delete |
| "Expiry follows the site's time" | A site that starts with wrong clocks while the link is down expires documents for good. The other site keeps them under the same version, so nothing ever reconciles the two (P5) | `expiry-trusts-one-site` | Unconfirmed forward steps are left out, as for purges (`FloorLimit`) |
| "The step is not streamed" | *Both* sites follow a wrong time, which is corrected between their sweeps. One keeps the document until its true expiry. The simulator's `cluster_clock_step` fault pointed to this | `no-expiry-marker`, `merge-keeps-unexpired-copy` | A step under a doubtful time streams a marker for that one version, and a merge repeats it |

Two more came from reading the code, and are outside the model. A lock request that waits in a queue could lock the
document again and again past its expiry, so a grant now takes the expiry step first. Record repair assumed that a version
identifies its content, and would have replaced a damaged body with the other site's empty tombstone.

For wrong clocks we also considered hiding a document by the partition's hybrid clock, and making the tombstone only once
both sites' times have passed. A correction would then bring the document back. That needs a third state in every condition,
lock and queue, and a queue that forms for a hidden document makes it visible again. The chosen rule costs lateness instead.
In the first trial with the SDKs, a site that restarted while the link was down showed expired documents until the link
returned, because its downtime counted as a step. A node that has not heard the other site therefore lets *requests* assume up
to one hour of downtime. The sweep does not, so a wrong clock can cost only a requested document, and only its last hour.

Downtime counts as a forward step, so for 7 to 14 days after a reboot of a whole site each of its expiries sends a marker of
about 50 bytes. What remains: a cluster that was *created* with both sites' clocks ahead sends none.

## Rule 13

| First wording | What goes wrong | Mutant | Correction |
|---|---|---|---|
| "Newer than the document", as a version | A copy at `west` beats the same copy from `east` by the site ID, so copying twice changes the version | `tie-break` | Compare timestamps only |
| Silent on absent keys | A purged delete is revived | `no-purge-floor` | Test against `purgeFloor` |
| | But that floor is per partition, so skipping a write below it silently drops documents that were never deleted | `skip-below-floor` | Refuse it with an error |
| | The same test at the other site drops an acknowledged write, because the floors differ | `purge-floor-at-target` | Only the receiving site tests |
| | A delete that precedes its put leaves nothing, and the put then creates the document | `skip-delete-of-absent-key` | It leaves a tombstone |
| Silent on writes without effect | Streaming one hits rule 3's duplicate test, and gets no verdict | `stream-older-write` | It is not streamed |
| Silent on locks | Rule 1 would lift a queued copy above the holder's write | `queued-copy-follows-rule-1` | It is compared when it lands |

Three corrections come from reasoning alone:

- A migrated tombstone is older than the retention on arrival. Its purge would raise `purgeFloor` within a minute, and the
  rest of the migration would be refused. So its retention counts from its arrival. The link does not mark such a tombstone, so this applies to any that is over a
  minute old on arrival.
- "It never replaces a live write" holds only for a live write with a higher timestamp. If the source's clock is ahead, a late
  copy can beat a write made after the switch, so `migrate` calls a switch safe only once both sites hold every copy.
- Rule 10 assumes that a site's own timestamps rise with its stream (`RETAINED_TIMESTAMP`). A migrated write that a restore
  forgets, and that a later write displaces, therefore got no `recovery` record; see the next section.

### A migrated write that a restore forgets

We first accepted the missing record, because the source still holds the write. But the source is switched off after a migration. A migrated write now counts as a
return of the hybrid clock (`ClockHistory`), which already handles timestamps that do not rise with the stream. If a restore forgets the return's ID, the
merge no longer trusts `RETAINED_TIMESTAMP`, and records every version that the restored site replaces. `RestoredSiteTest` has the case.

Each return is a control entry in the stream. These counts are from the nodes' metrics, for one `load` of 50,000 documents of about 220 bytes each way (2 x 3 nodes, 16 partitions):

| Per document | Without `source_timestamp` | With it |
|---|--:|--:|
| Stream entries | 1.00 | 2.00 |
| Bytes on the link | 121 | 154 |

The 33 bytes include the longer encoding of timestamps that are not in order. By the mutation format, the entry takes about 70 bytes in the log and the backlog of each
replica, until the other site acknowledges it. It shares the write's Raft entry, so it adds no round and no sync. CPU time was not compared, and other writes pay nothing.

One return per second, as for imports, would save nearly all of that. But a backup could then hold a return's ID and miss a later write that it covers.

With migration forced on in every seed, 3,000 seeds from 0 had no wrong conflict count. Four failed on the blocking read in `MergeResolver.isOtherLoser`, and pass since its fix. Seed 492 once had one, at a commit that was not recorded. It passes at
the first commit with migrated writes too, so its cause is unknown.

### A cluster that has already purged tombstones

It refuses every older absent key, and a trial with deletes or expiries is enough to get there.

| Option | Result |
|---|---|
| A floor per collection | Not built. It needs a table that merges and rebuilds carry, and does not help the default collection |
| An override that keeps the timestamp | Mutant `override-keeps-timestamp`: a version goes below a purged one (P2). Merges would also take the document for a purged one |
| An override that dates the copy by rule 1 | Mutant `override-follows-rule-1`: a source write that is still in transit is skipped for good |
| **An override that dates the copy `purgeFloor + 1`** | Holds in 14,875 states, provided that it copies the source's present version, as DCP does. It can revive a purged delete, so the operator must ask for it |

In the simulator, one seed in 13 has migrated writes from 20 ms to 30 days old, a fifth of them overrides and a fifth repeated at the other site.

### Changes at the source that are no writes

An import or an expiration gives the source's document a new CAS, so its copy beat an application's earlier write at the target. The import was
reproduced; Couchbase's expiration was found by reading. A Twinsite source is now dated by its revision, which neither changes. The winner of a tie has one more, and so shares
it with a write 1 ns later. That lost the last write to a document that was dated 5 s ahead. A CAS within 65,536 ns of the revision is therefore used instead.
The write is still skipped if the source has raised that document's CAS by more, as it does after a restart without its link.

Couchbase's expiration was at first dated just after the source's last write, once a safe switch has been reported. Doing so from the start failed: a run without its
checkpoint knew no last write, and kept an older copy for ever. Skipping expirations has the same fault. We also believed that Couchbase's import cannot be told from a write.
That was wrong: Sync Gateway stores the import's CAS and that of the last write in `_mou` (`computeMetadataOnlyUpdate` in its source). `_vv` is not read.

### Protecting applications' writes

Comparing timestamps left two losses. A run without its checkpoint dated Couchbase's expirations by their CAS, and deleted writes made after the switch.
Any write that the source took after the switch replaced an earlier one here, without a conflict record.

| Option | Result |
|---|---|
| Mark copies, in the record or in a local attribute, and replace only those | Not built. It is exact, but the mark must survive tombstones, merges and rebuilds, which changes the link's format |
| Store the switch in a document at the target | Not built. Clients cannot write `_system`, and any other document shows in counts and exports |
| Stop at any write after `safe to switch` | A source with pauses between writes would stop the command again and again |
| Date later changes with a counter above the last copy | A replay after a crash gets other numbers, so a newer change can lose to its predecessor's copy |
| **Date them at the switch plus their sequence number, and refuse a target with documents if there is no checkpoint** | Chosen. A replay gets the same timestamp. An override above the purge floor would break the order, so it is off for these changes |

### Rollbacks

Removing what the source lost needs the same mark, and a version below the present one, which P2 forbids. So a rollback now stops the command at once.
Two more faults showed while reading that path. A source that had failed over reported a last sequence below the checkpoint's, which counted as
nothing remaining, so `safe to switch` could precede the rollback request. And resuming at Couchbase's rollback sequence left the offset at 0 for ever.

A change that is copied after the last checkpoint and then lost gets no rollback request. The client's persistence polling would prevent most such
losses. It is off, because it depends on replicas' answers that no available source could test.
