package io.twinsite.shard.peer;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.Site;

/** A node's site and its positive number within that site. */
public record NodeId(Site site, int number) implements Comparable<NodeId> {
    public static NodeId readFrom(ByteReader reader) {
        return new NodeId(Site.fromId(reader.readByte()), reader.readVarInt());
    }

    public void writeTo(ByteWriter writer) {
        writer.writeByte(site.getId());
        writer.writeVarLong(number);
    }

    @Override
    public int compareTo(NodeId other) {
        return site == other.site ? Integer.compare(number, other.number) : site.compareTo(other.site);
    }

    @Override
    public String toString() {
        return site.getName() + "-" + number;
    }
}
