package io.twinsite.model;

/**
 * A losing write. Its identity is {@code (key, loserVersion)}.
 *
 * @param lostAt the site that rejected the write, which holds the only record
 * @param detectedMillis that site's wall time at the rejection
 * @param loserContent {@link Content#EMPTY} for a delete, or if {@code bodyState} is {@code PENDING} or {@code DISCARDED}
 * @param reason why the write lost
 * @param winnerVersion {@link Version#NONE} if the winner is a delete whose tombstone was purged
 */
public record ConflictRecord(
        Key key,
        Site lostAt,
        long detectedMillis,
        Version loserVersion,
        VersionVector loserVector,
        boolean loserDeleted,
        BodyState bodyState,
        Content loserContent,
        Reason reason,
        Version winnerVersion,
        VersionVector winnerVector,
        WinnerContent winnerContent) {
    /** Marks {@link Reason#RECOVERY} in the encoded body state. */
    private static final int RECOVERY_FLAG = 0x80;

    /** Marks in the encoded body state that a {@link WinnerContent} ends the record. */
    private static final int WINNER_CONTENT_FLAG = 0x40;

    /** Marks {@link Reason#NOT_APPLICABLE} in the encoded body state. */
    private static final int NOT_APPLICABLE_FLAG = 0x20;

    /** Why a write lost. */
    public enum Reason {
        /** A concurrent write at the other site has a higher version (rule 3). */
        OTHER_SITE,
        /** The write waited behind a lock whose holder then wrote (rule 5). */
        LOCK_HOLDER,
        /** A merge dropped the write, which may have been applied earlier (rule 10). */
        RECOVERY,
        /** A queued write was acknowledged, and then failed on the document that it met, which may have a lower version. */
        NOT_APPLICABLE
    }

    /** Whether the record holds the loser's body (rule 9), with its stable code in disk and wire formats. */
    public enum BodyState {
        PRESENT(1),
        PENDING(2),
        DISCARDED(3),
        /**
         * The write has no resulting body, and the record's body is its request as JSON. Only that body distinguishes the
         * encoding from {@link #DISCARDED}, so every release reads it and none restores it.
         */
        NOT_EVALUATED(3);

        private final int code;

        BodyState(int code) {
            this.code = code;
        }

        static BodyState fromCode(int code, Content content) {
            return switch (code) {
                case 1 -> PRESENT;
                case 2 -> PENDING;
                case 3 -> content.body().length == 0 ? DISCARDED : NOT_EVALUATED;
                default -> throw new MalformedDataException("unknown conflict body state: code=" + code);
            };
        }
    }

    public static ConflictRecord readFrom(ByteReader reader) {
        var key = Key.readFrom(reader);
        var lostAt = Site.fromId(reader.readByte());
        long detectedMillis = reader.readVarLong();
        var loserVersion = Version.readFrom(reader);
        var loserVector = VersionVector.readFrom(reader);
        boolean loserDeleted = reader.readBoolean();
        int stateCode = reader.readByte();
        var loserContent = Content.readFrom(reader);
        var localReason = (stateCode & NOT_APPLICABLE_FLAG) == 0 ? Reason.LOCK_HOLDER : Reason.NOT_APPLICABLE;
        var ordinaryReason = loserVersion.site() == lostAt ? localReason : Reason.OTHER_SITE;
        return new ConflictRecord(
                key,
                lostAt,
                detectedMillis,
                loserVersion,
                loserVector,
                loserDeleted,
                BodyState.fromCode(
                        stateCode & ~(RECOVERY_FLAG | WINNER_CONTENT_FLAG | NOT_APPLICABLE_FLAG), loserContent),
                loserContent,
                (stateCode & RECOVERY_FLAG) == 0 ? ordinaryReason : Reason.RECOVERY,
                Version.readFrom(reader),
                VersionVector.readFrom(reader),
                (stateCode & WINNER_CONTENT_FLAG) == 0 ? WinnerContent.NOT_RECORDED : WinnerContent.readFrom(reader));
    }

    public void writeTo(ByteWriter writer) {
        boolean hasWinnerContent = winnerContent.state() != WinnerContent.State.NOT_RECORDED;
        key.writeTo(writer);
        writer.writeByte(lostAt.getId());
        writer.writeVarLong(detectedMillis);
        loserVersion.writeTo(writer);
        loserVector.writeTo(writer);
        writer.writeBoolean(loserDeleted);
        writer.writeByte(bodyState.code
                | (reason == Reason.RECOVERY ? RECOVERY_FLAG : 0)
                | (reason == Reason.NOT_APPLICABLE ? NOT_APPLICABLE_FLAG : 0)
                | (hasWinnerContent ? WINNER_CONTENT_FLAG : 0));
        loserContent.writeTo(writer);
        winnerVersion.writeTo(writer);
        winnerVector.writeTo(writer);
        if (hasWinnerContent) {
            winnerContent.writeTo(writer);
        }
    }

    /** Returns the size of the loser's and the winner's content. */
    public int getContentBytes() {
        return loserContent.getSizeBytes() + winnerContent.content().getSizeBytes();
    }

    public ConflictRecord withDetectedMillis(long newMillis) {
        return new ConflictRecord(
                key,
                lostAt,
                newMillis,
                loserVersion,
                loserVector,
                loserDeleted,
                bodyState,
                loserContent,
                reason,
                winnerVersion,
                winnerVector,
                winnerContent);
    }

    public ConflictRecord withLoserContent(BodyState newBodyState, Content newContent) {
        return withContents(newBodyState, newContent, winnerContent);
    }

    /** Returns a copy with the same states, whose two contents are empty. */
    public ConflictRecord omitContents() {
        return withContents(bodyState, Content.EMPTY, new WinnerContent(winnerContent.state(), Content.EMPTY));
    }

    public ConflictRecord withContents(
            BodyState newBodyState, Content newLoserContent, WinnerContent newWinnerContent) {
        return new ConflictRecord(
                key,
                lostAt,
                detectedMillis,
                loserVersion,
                loserVector,
                loserDeleted,
                newBodyState,
                newLoserContent,
                reason,
                winnerVersion,
                winnerVector,
                newWinnerContent);
    }
}
