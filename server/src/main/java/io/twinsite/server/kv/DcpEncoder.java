package io.twinsite.server.kv;

import static io.twinsite.protocol.kv.KvFrame.NO_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.twinsite.model.ByteWriter;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Site;
import io.twinsite.partition.feed.DocumentStream.Item;
import io.twinsite.partition.feed.DocumentStream.Page;
import io.twinsite.partition.feed.DocumentStream.Position;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvMagic;
import io.twinsite.server.collection.CollectionManifest;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Turns the pages of one DCP stream into frames. */
final class DcpEncoder {
    private static final int MEMORY_SNAPSHOT_FLAG = 0x01;
    private static final int DISK_SNAPSHOT_FLAG = 0x02;
    private static final int COLLECTION_CREATED = 0;
    private static final int SCOPE_CREATED = 3;
    private static final int MUTATION_EXTRAS_BYTES = 31;
    private static final int DELETION_EXTRAS_BYTES = 18;
    private static final int TIMED_DELETION_EXTRAS_BYTES = 21;
    private static final int EXPIRATION_EXTRAS_BYTES = 20;

    private final int partition;
    private final int opaque;
    private final DcpSettings settings;
    private final Consumer<KvFrame> output;
    private final Set<CollectionName> announcedCollections = new HashSet<>();
    private final Set<String> announcedScopes = new HashSet<>();
    private long markerEnd;
    private long sentSequence;

    /** Why a stream ends. A consumer requests it again after any reason but the first two. */
    enum EndReason {
        COMPLETE(0),
        CLOSED(1),
        STATE_CHANGED(2),
        ROLLBACK(6);

        private final int code;

        EndReason(int code) {
            this.code = code;
        }
    }

    DcpEncoder(int partition, int opaque, long startSequence, DcpSettings settings, Consumer<KvFrame> output) {
        this.partition = partition;
        this.opaque = opaque;
        this.sentSequence = startSequence;
        this.settings = settings;
        this.output = output;
    }

    /** Writes {@code page}, which follows {@code start}. {@code manifest} has the collections of its items. */
    void writePage(Position start, Page page, boolean isBackfill, CollectionManifest manifest) {
        if (!page.items().isEmpty()) {
            writeMarkerUnlessSent(start, page, isBackfill);
        }
        for (Item item : page.items()) {
            announceCollection(item, manifest);
            writeItem(item, manifest);
            sentSequence = item.sequence();
        }
        // A consumer takes this message for the end of a snapshot.
        if (settings.hasCollections() && page.sequence() == page.snapshotEnd() && page.sequence() > sentSequence) {
            writeMarkerUnlessSent(start, page, isBackfill);
            sentSequence = page.sequence();
            writeFrame(
                    DcpOpcode.SEQUENCE_ADVANCED, ByteBuffer.allocate(Long.BYTES).putLong(sentSequence));
        }
    }

    void writeEnd(EndReason reason) {
        writeFrame(DcpOpcode.STREAM_END, ByteBuffer.allocate(Integer.BYTES).putInt(reason.code));
    }

    private void writeMarkerUnlessSent(Position start, Page page, boolean isBackfill) {
        if (page.snapshotEnd() > markerEnd) {
            markerEnd = page.snapshotEnd();
            writeFrame(
                    DcpOpcode.SNAPSHOT_MARKER,
                    ByteBuffer.allocate(2 * Long.BYTES + Integer.BYTES)
                            .putLong(start.snapshotStart())
                            .putLong(markerEnd)
                            .putInt(isBackfill ? DISK_SNAPSHOT_FLAG : MEMORY_SNAPSHOT_FLAG));
        }
    }

    // The Java client drops the items of a collection that was created after it requested the stream, unless told of
    // it.
    private void announceCollection(Item item, CollectionManifest manifest) {
        CollectionName collection = item.document().key().getCollection();
        if (collection.isDefault() || !announcedCollections.add(collection)) {
            return;
        }
        String scope = collection.getScope();
        var value = new ByteWriter();
        value.writeLong(manifest.getEntryCount());
        value.writeInt(manifest.getScopeId(scope));
        if (!scope.equals(CollectionName.DEFAULT_NAME) && announcedScopes.add(scope)) {
            writeSystemEvent(item, SCOPE_CREATED, scope, value);
        }
        value.writeInt(requireNonNull(manifest.findId(collection)));
        writeSystemEvent(item, COLLECTION_CREATED, collection.getName(), value);
    }

    // An event has no sequence of its own. A consumer that resumes from this one gets nextItem.
    private void writeSystemEvent(Item nextItem, int type, String name, ByteWriter value) {
        var extras = ByteBuffer.allocate(Long.BYTES + Integer.BYTES + 1)
                .putLong(nextItem.sequence() - 1)
                .putInt(type);
        writeFrame(DcpOpcode.SYSTEM_EVENT, KvFrame.DATATYPE_RAW, 0, extras, name.getBytes(UTF_8), value.toByteArray());
    }

    private void writeItem(Item item, CollectionManifest manifest) {
        Document document = item.document();
        DocumentMetadata metadata = document.metadata();
        Content content = document.content();
        int expirySeconds = (int) MILLISECONDS.toSeconds(content.expiryMillis() + 999);
        int opcode;
        ByteBuffer extras;
        if (!metadata.deleted()) {
            opcode = DcpOpcode.MUTATION;
            extras = startExtras(MUTATION_EXTRAS_BYTES, item)
                    .putInt(content.flags())
                    .putInt(expirySeconds);
        } else if (!settings.sendsDeleteTimes()) {
            opcode = DcpOpcode.DELETION;
            extras = startExtras(DELETION_EXTRAS_BYTES, item);
        } else {
            boolean isExpiration = content.hasExpiry() && settings.sendsExpirations();
            opcode = isExpiration ? DcpOpcode.EXPIRATION : DcpOpcode.DELETION;
            extras = startExtras(isExpiration ? EXPIRATION_EXTRAS_BYTES : TIMED_DELETION_EXTRAS_BYTES, item)
                    .putInt((int) Math.max(
                            NANOSECONDS.toSeconds(metadata.timestamp()), Integer.toUnsignedLong(expirySeconds)));
        }
        byte[] body = settings.sendsBodies() ? content.body() : NO_BYTES;
        boolean hasAttributes = settings.sendsAttributes()
                && metadata.getLocalAttributeBytes() + content.userAttributes().getSizeBytes() > 0;
        writeFrame(
                opcode,
                hasAttributes ? KvFrame.DATATYPE_ATTRIBUTES : KvFrame.DATATYPE_RAW,
                metadata.cas(),
                extras,
                encodeKey(document, manifest),
                hasAttributes ? prependAttributes(document, body) : body);
    }

    /**
     * The revision is the version's timestamp, so an import or an expiration repeats it. The winner of a tie gets one more
     * than the loser, which the stream may have carried.
     */
    private static ByteBuffer startExtras(int sizeBytes, Item item) {
        DocumentMetadata metadata = item.document().metadata();
        boolean hasWonTie = metadata.site() == Site.WEST && metadata.vector().east() == metadata.timestamp();
        return ByteBuffer.allocate(sizeBytes)
                .putLong(item.sequence())
                .putLong(metadata.timestamp() + (hasWonTie ? 1 : 0));
    }

    private byte[] encodeKey(Document document, CollectionManifest manifest) {
        byte[] key = document.key().getBytes();
        if (!settings.hasCollections()) {
            return key;
        }
        var writer = new ByteWriter(key.length + 2 * Long.BYTES);
        writer.writeVarLong(requireNonNull(manifest.findId(document.key().getCollection())));
        writer.writeRaw(key, 0, key.length);
        return writer.toByteArray();
    }

    // The total length, then each attribute's length, name, NUL, value and NUL.
    private static byte[] prependAttributes(Document document, byte[] body) {
        var jsonByName = document.metadata().localAttributes().toMap();
        jsonByName.putAll(document.content().userAttributes().toMap());
        var writer = new ByteWriter();
        writer.skipBytes(Integer.BYTES);
        jsonByName.forEach((name, json) -> {
            byte[] pair = (name + '\0' + json + '\0').getBytes(UTF_8);
            writer.writeInt(pair.length);
            writer.writeRaw(pair, 0, pair.length);
        });
        writer.setInt(0, writer.getSize() - Integer.BYTES);
        return ByteBuffer.allocate(writer.getSize() + body.length)
                .put(writer.getBuffer(), 0, writer.getSize())
                .put(body)
                .array();
    }

    private void writeFrame(int opcode, ByteBuffer extras) {
        writeFrame(opcode, KvFrame.DATATYPE_RAW, 0, extras, NO_BYTES, NO_BYTES);
    }

    @SuppressWarnings("ByteBufferBackingArray") // Each buffer comes from ByteBuffer.allocate.
    private void writeFrame(int opcode, int datatype, long cas, ByteBuffer extras, byte[] key, byte[] value) {
        output.accept(new KvFrame(
                KvMagic.REQUEST, opcode, datatype, partition, opaque, cas, NO_BYTES, extras.array(), key, value));
    }
}
