package io.twinsite.raft;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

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

    static void writeList(ByteWriter writer, List<LogPosition> positions) {
        writer.writeVarLong(positions.size());
        positions.forEach(position -> position.writeTo(writer));
    }

    static List<LogPosition> readList(ByteReader reader) {
        return Stream.generate(() -> readFrom(reader)).limit(reader.readCount()).toList();
    }

    static LogPosition readFrom(ByteReader reader) {
        return new LogPosition(reader.readCounter(), reader.readCounter());
    }
}
