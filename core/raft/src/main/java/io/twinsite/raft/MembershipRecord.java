package io.twinsite.raft;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;

/** The membership in force at {@code position}, which is that of its own entry or of a later one. */
record MembershipRecord(LogPosition position, Membership membership) {
    void writeTo(ByteWriter writer) {
        position.writeTo(writer);
        writer.writeBytes(membership.encode());
    }

    static MembershipRecord readFrom(ByteReader reader) {
        return new MembershipRecord(LogPosition.readFrom(reader), Membership.decode(reader.readBytes()));
    }
}
