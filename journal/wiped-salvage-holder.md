# A disk's replacement dropped pending salvage files silently

- **Found by** a review of the runbook, and shown on real processes.
- **Symptom.** A node with pending salvage files was started with an empty directory. Its alert ended, so the operator was free to discard
  the old disk, which held the only copy of an acknowledged write.
- **Cause.** The other nodes took "no pending files" for a completed reinsertion.
- **Fix.** They tell the node that they list it as a holder. A reinsertion leaves `salvage/` in place, so a node without that directory has
  lost its files. It creates `salvage/pending-files-missing.ndjson.gz`, which raises `writes_salvaged`. Files that are copied
  from the old disk are reinserted. `ok-to-stop` does not refuse a holder, because the upgrade that enables reinsertion must restart it.
- **Limits.** A restored copy that already has `salvage/` is not detected. An operator who deletes that directory while a node that lists the
  holder is down gets one needless alert. An independent test emptied a holder during its removal, which then completed, so the alert left with the node (`WipedLeavingHolderIT`, expected to fail). No fix was tried for either case without an alert.
- **Test.** `WipedSalvageHolderIT`, `reproductions/wiped_salvage_holder.py`. `RestoredSalvageHolderIT` shows the first limit, and is expected to fail.

## Two leads that were no bugs

Both were tried on real processes.

- A wiped holder does not stay listed. One that is rolled back to 0.2.0 does, rightly: it still has its files, and left the list after its
  next upgrade had reinserted them.
- `salvage-holders.json` and the holders' calls are not gated by cluster version 3. Release 0.2.0 started on a directory with that file, and
  served beside nodes that made those calls. A gate would remove the protection just while files cannot be reinserted.
