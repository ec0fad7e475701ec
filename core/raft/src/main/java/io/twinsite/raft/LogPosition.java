package io.twinsite.raft;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;

/** Identifies a log entry. The natural order is Raft's "more up to date" relation. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
    static final LogPosition ZERO = new LogPosition(0, 0);

    @Override
    public int compareTo(LogPosition other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }

    boolean isAfter(LogPosition other) {
        return compareTo(other) > 0;
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarLong(term);
        writer.writeVarLong(index);
    }

    static LogPosition readFrom(ByteReader reader) {
        return new LogPosition(reader.readCounter(), reader.readCounter());
    }
}
