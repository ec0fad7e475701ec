package io.twinsite.model;

/**
 * What a conflict's winner held when the loser was rejected.
 *
 * @param content {@link Content#EMPTY} unless {@code state} is {@code PRESENT}
 */
public record WinnerContent(State state, Content content) {
    public static final WinnerContent NOT_RECORDED = new WinnerContent(State.NOT_RECORDED, Content.EMPTY);
    public static final WinnerContent DELETED = new WinnerContent(State.DELETED, Content.EMPTY);
    public static final WinnerContent UNAVAILABLE = new WinnerContent(State.UNAVAILABLE, Content.EMPTY);

    /** Whether the content is known, with its stable code in disk and wire formats. */
    public enum State {
        /** The record was written before cluster version 2. */
        NOT_RECORDED(0),
        PRESENT(1),
        DELETED(2),
        /** The content was damaged, and had no intact copy. */
        UNAVAILABLE(3);

        private final int code;

        State(int code) {
            this.code = code;
        }

        static State fromCode(int code) {
            return switch (code) {
                case 0 -> State.NOT_RECORDED;
                case 1 -> State.PRESENT;
                case 2 -> State.DELETED;
                case 3 -> State.UNAVAILABLE;
                default -> throw new MalformedDataException("unknown winner content state: code=" + code);
            };
        }
    }

    public static WinnerContent of(Content content) {
        return new WinnerContent(State.PRESENT, content);
    }

    public static WinnerContent readFrom(ByteReader reader) {
        var state = State.fromCode(reader.readByte());
        return new WinnerContent(state, state == State.PRESENT ? Content.readFrom(reader) : Content.EMPTY);
    }

    public void writeTo(ByteWriter writer) {
        writer.writeByte(state.code);
        if (state == State.PRESENT) {
            content.writeTo(writer);
        }
    }
}
