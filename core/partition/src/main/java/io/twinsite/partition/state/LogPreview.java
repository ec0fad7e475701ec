package io.twinsite.partition.state;

import io.twinsite.raft.ReplicatedLog;

/**
 * Computes the header that a replica's unapplied entries would produce. A restarted replica applies no entry until it
 * has a leader, so its applied header can be much older than its log.
 */
public final class LogPreview {
    private static final int MAX_ENTRIES_PER_STEP = 256;

    private final AppliedState state;
    private final ReplicatedLog log;
    private final PartitionHeader header = new PartitionHeader();

    /** The header after the entry whose fragments are being read. An incomplete entry has no effect. */
    private final PartitionHeader pendingHeader = new PartitionHeader();

    private long lastIndex;
    private long lastTerm;

    public LogPreview(AppliedState state, ReplicatedLog log) {
        this.state = state;
        this.log = log;
    }

    /** Returns the header as of the last call of {@link #readEntries}. It may include uncommitted entries. */
    public PartitionHeader getHeader() {
        return header;
    }

    /** Reads the next entries that need no wait, and returns whether more remain. */
    public boolean readEntries() {
        long appliedIndex = state.getStorage().getAppliedIndex();
        if (lastIndex <= appliedIndex || log.findEntryTerm(lastIndex) != lastTerm) {
            // During a snapshot import the applied index is 0, whatever the header holds.
            header.copyFrom(appliedIndex == 0 ? new PartitionHeader() : state.getHeader());
            pendingHeader.copyFrom(header);
            lastIndex = appliedIndex;
        }
        for (int count = 0; count < MAX_ENTRIES_PER_STEP; count++) {
            long term = log.findEntryTerm(lastIndex + 1);
            byte[] payload = term == 0 ? null : log.tryReadPayload(lastIndex + 1);
            if (payload == null) {
                return term != 0;
            }
            if (payload.length > 0) {
                previewPayload(payload);
            }
            lastIndex++;
            lastTerm = term;
        }
        return true;
    }

    private void previewPayload(byte[] payload) {
        if (EntryFragments.getOffset(payload) == 0) {
            pendingHeader.copyFrom(header);
            var _ = EntryCodec.readHeader(EntryFragments.getEntryPrefix(payload), pendingHeader);
        }
        if (EntryFragments.endsEntry(payload)) {
            header.copyFrom(pendingHeader);
        }
    }
}
