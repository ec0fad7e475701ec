package io.twinsite.model;

/**
 * The operator's settings for one partition's outbound stream.
 *
 * @param paused whether the stream sends no mutations
 * @param siteBytesPerSecond the bandwidth limit of all the site's streams together, or {@link #UNLIMITED}
 */
public record StreamControls(boolean paused, long siteBytesPerSecond) {
    public static final long UNLIMITED = 0;
    public static final StreamControls DEFAULTS = new StreamControls(false, UNLIMITED);

    public static StreamControls readFrom(ByteReader reader) {
        return new StreamControls(reader.readBoolean(), reader.readVarLong());
    }

    public void writeTo(ByteWriter writer) {
        writer.writeBoolean(paused);
        writer.writeVarLong(siteBytesPerSecond);
    }
}
