# A disk's replacement dropped pending salvage files silently

- **Found by** a review of the runbook, and shown on real processes.
- **Symptom.** A node with pending salvage files was started with an empty directory. Its alert ended, so the operator was free to discard
  the old disk, which held the only copy of an acknowledged write.
- **Cause.** The other nodes took "no pending files" for a completed reinsertion.
- **Fix.** They tell the node that they list it as a holder. A reinsertion leaves `salvage/` in place, so a node without that directory has
  lost its files. It creates `salvage/pending-files-missing.ndjson.gz`, which raises `writes_salvaged`. Files that are copied
  from the old disk are reinserted. `ok-to-stop` does not refuse a holder, because the upgrade that enables reinsertion must restart it.
- **Limits.** A restored copy that already has `salvage/` is not detected. An operator who deletes that directory while a node that lists the
  holder is down gets one needless alert. An independent test emptied a holder during its removal, which then completed, so the alert left with the node. The next section removes these limits.
- **Test.** `WipedSalvageNodeIT`, `reproductions/wiped_salvage_holder.py`.

## File names and receipts

- **Cause of the limits.** The other nodes stored one flag per holder, and the directory's existence stood for a completed reinsertion. The
  removal's query cleared that flag without any test, and the alert lived only on the holder's disk.
- **Fix.** They store the files' names, and only one kind of query removes a name. A reinsertion leaves an empty receipt in `salvage/.reinserted/`, so a name
  with neither a file nor a receipt is a loss. That also detects a copy with only some of the files. A leaving node passes its loss report to a node that stays, and its removal waits for that.
- **Rejected.** A report at every node would have to be cleared at each. A removal that waits for the operator would block automation, for files that any other node can reinsert.
- **Limits.** Files that are lost within the second before their first announcement raise no alert. A node that is removed while down keeps its report until it starts again.
- **Test.** `RestoredSalvageNodeIT`, `WipedLeavingSalvageNodeIT`, `SalvageDirectoryTest`, `SalvageNodeStoreTest`.

## Two leads that were no bugs

Both were tried on real processes.

- A wiped holder does not stay listed. One that is rolled back to 0.2.0 does, rightly: it still has its files, and left the list after its
  next upgrade had reinserted them.
- `salvage-holders.json` and the holders' calls are not gated by cluster version 3. Release 0.2.0 started on a directory with that file, and
  served beside nodes that made those calls. A gate would remove the protection just while files cannot be reinserted.
