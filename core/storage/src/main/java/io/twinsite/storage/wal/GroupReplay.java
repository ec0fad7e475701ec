package io.twinsite.storage.wal;

import org.jspecify.annotations.Nullable;

/**
 * Rebuilds one group's index from its records. A lost commit may have held records of any group, and only the group's
 * later records can tell which.
 */
final class GroupReplay {
    private final GroupIndex group = new GroupIndex();
    private long recordedBaseIndex;
    private long recordedBaseTerm;

    /** Whether no entry or reset has followed the last lost commit. */
    private boolean isEndUncertain;

    /** Whether no state record has followed the last lost commit. */
    private boolean isStateUncertain;

    /** Whether the base has passed entries that the known state record may not account for. */
    private boolean isStateBehindBase;

    /** The entries of an {@link EntryRelocation} that has not ended. */
    private @Nullable GroupReplay copies;

    void recordLostCommit() {
        isEndUncertain = true;
        isStateUncertain = true;
        if (copies != null) {
            copies.recordLostCommit();
        }
    }

    void replayCopy(long index, long term, long address) {
        if (copies == null) {
            copies = new GroupReplay();
        }
        copies.replayEntry(index, term, address);
    }

    void replayCopyEnd(long baseIndex, long baseTerm) {
        if (copies != null) {
            group.takeEntries(copies.group);
            copies = null;
            isEndUncertain = false;
            replayCompact(baseIndex, baseTerm);
        }
    }

    void replayEntry(long index, long term, long address) {
        copies = null;
        boolean isContinuous = index > group.getBaseIndex() && index <= group.getLastIndex() + 1;
        if (isEndUncertain) {
            // Two logs with an entry of one term are equal up to that entry, and no other term lies between two such.
            isContinuous = index > group.getBaseIndex() && group.getTerm(Math.min(index, group.getLastIndex())) == term;
            isStateBehindBase |= isStateUncertain && !isContinuous;
            isEndUncertain = false;
        }
        if (!isContinuous) {
            // If the predecessor was in a recycled segment, later records compact or overwrite up to this entry.
            group.resetEntries(index - 1, index - 1 == recordedBaseIndex ? recordedBaseTerm : GroupIndex.UNKNOWN_TERM);
        }
        while (group.getLastIndex() < index - 1) {
            group.appendLostEntry(term, WalAddress.getSegmentNumber(address));
        }
        group.appendEntry(index, term, address);
    }

    void replayState(byte[] state) {
        group.setState(state);
        isStateUncertain = false;
        isStateBehindBase = false;
    }

    void replayCompact(long index, long term) {
        isStateBehindBase |= isStateUncertain
                && (index > group.getLastIndex()
                        || (group.getLastLostIndex() > 0 && index >= group.getLastLostIndex()));
        recordBase(index, term);
        group.compactEntries(index, term);
    }

    void replayReset(long index, long term) {
        copies = null;
        isStateBehindBase |= isStateUncertain;
        isEndUncertain = false;
        recordBase(index, term);
        group.resetEntries(index, term);
    }

    /** Returns the index. Entries whose history or predecessor is unknown are left out, and the end is then uncertain. */
    GroupIndex finishReplay(int firstSegmentNumber) {
        boolean isStateLost = isStateBehindBase || (isStateUncertain && group.getState() == null);
        boolean isUnidentified = isStateLost || group.getTerm(group.getBaseIndex()) == GroupIndex.UNKNOWN_TERM;
        group.markReplayEnd();
        if (isUnidentified && !isStateLost && !isEndUncertain) {
            group.detachEntries();
        } else if (isUnidentified) {
            group.resetEntries(0, 0);
        }
        group.setEndUncertain(isEndUncertain || isUnidentified);
        group.setMetadataSegment(firstSegmentNumber);
        return group;
    }

    private void recordBase(long index, long term) {
        recordedBaseIndex = index;
        recordedBaseTerm = term;
    }
}
