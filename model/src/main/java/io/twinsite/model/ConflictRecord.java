package io.twinsite.model;

/**
 * A losing write. Its identity is {@code (key, loserVersion)}.
 *
 * @param lostAt the site that rejected the write, which holds the only record
 * @param detectedMillis that site's wall time at the rejection
 * @param loserContent {@link Content#EMPTY} for a delete, or unless {@code bodyState} is {@code PRESENT}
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
        Version winnerVersion,
        VersionVector winnerVector) {

    /** Whether the record holds the loser's body (rule 9), with its stable code in disk and wire formats. */
    public enum BodyState {
        PRESENT(1),
        PENDING(2),
        DISCARDED(3);

        private final int code;

        BodyState(int code) {
            this.code = code;
        }

        static BodyState fromCode(int code) {
            return switch (code) {
                case 1 -> PRESENT;
                case 2 -> PENDING;
                case 3 -> DISCARDED;
                default -> throw new MalformedDataException("unknown conflict body state: code=" + code);
            };
        }
    }

    public static ConflictRecord readFrom(ByteReader reader) {
        return new ConflictRecord(
                Key.readFrom(reader),
                Site.fromId(reader.readByte()),
                reader.readVarLong(),
                Version.readFrom(reader),
                VersionVector.readFrom(reader),
                reader.readBoolean(),
                BodyState.fromCode(reader.readByte()),
                Content.readFrom(reader),
                Version.readFrom(reader),
                VersionVector.readFrom(reader));
    }

    public void writeTo(ByteWriter writer) {
        key.writeTo(writer);
        writer.writeByte(lostAt.getId());
        writer.writeVarLong(detectedMillis);
        loserVersion.writeTo(writer);
        loserVector.writeTo(writer);
        writer.writeBoolean(loserDeleted);
        writer.writeByte(bodyState.code);
        loserContent.writeTo(writer);
        winnerVersion.writeTo(writer);
        winnerVector.writeTo(writer);
    }

    public ConflictRecord withLoserContent(BodyState newBodyState, Content newContent) {
        return new ConflictRecord(
                key,
                lostAt,
                detectedMillis,
                loserVersion,
                loserVector,
                loserDeleted,
                newBodyState,
                newContent,
                winnerVersion,
                winnerVector);
    }
}
