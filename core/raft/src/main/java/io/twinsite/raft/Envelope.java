package io.twinsite.raft;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** A message with its group and its sender's history ID and term. */
record Envelope(int groupId, long historyId, long term, Message message) {
    void writeTo(ByteWriter writer) {
        writer.writeVarLong(groupId);
        writer.writeLong(historyId);
        writer.writeVarLong(term);
        MessageCodec.writeMessage(writer, message);
    }

    /** Decodes a whole frame body, and throws only {@link io.twinsite.model.MalformedDataException}. */
    static List<Envelope> readAll(ByteReader reader, RaftSettings settings) {
        var envelopes = new ArrayList<Envelope>();
        readAll(reader, settings, new PayloadPool(0), envelopes);
        return envelopes;
    }

    /** Adds the envelopes of a whole frame body to {@code envelopes}. */
    static void readAll(ByteReader reader, RaftSettings settings, PayloadPool payloads, List<Envelope> envelopes) {
        while (reader.hasRemaining()) {
            envelopes.add(readFrom(reader, settings, payloads));
        }
    }

    private static Envelope readFrom(ByteReader reader, RaftSettings settings, PayloadPool payloads) {
        int groupId = reader.readVarInt();
        settings.validateGroupId(groupId);
        long historyId = reader.readLong();
        long term = reader.readCounter();
        return new Envelope(groupId, historyId, term, MessageCodec.readMessage(reader, term, payloads));
    }
}
