package io.twinsite.server.kv;

import io.twinsite.model.CollectionName;
import io.twinsite.model.MalformedDataException;
import io.twinsite.partition.api.FailoverLog;
import io.twinsite.partition.feed.DocumentStream.Position;
import io.twinsite.protocol.http.ApiJson;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.server.collection.CollectionManifest;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A consumer's request for one partition's changes. */
record DcpStreamRequest(int flags, Position position, long endSequence, Predicate<CollectionName> filter) {
    private static final int EXTRAS_BYTES = 48;
    private static final int DISK_ONLY_FLAG = 0x02;
    private static final int TO_LATEST_FLAG = 0x04;
    private static final int ACTIVE_ONLY_FLAG = 0x10;
    private static final int FROM_LATEST_FLAG = 0x40;
    private static final int IGNORE_PURGES_FLAG = 0x80;
    private static final int SUPPORTED_FLAGS =
            DISK_ONLY_FLAG | TO_LATEST_FLAG | ACTIVE_ONLY_FLAG | FROM_LATEST_FLAG | IGNORE_PURGES_FLAG;

    /** The request's value. IDs are in hexadecimal. */
    record Options(
            @Nullable List<String> collections,
            @Nullable String scope,
            @Nullable Integer sid) {}

    static DcpStreamRequest fromFrame(KvFrame frame, DcpSettings settings, CollectionManifest manifest) {
        ByteBuffer extras = DcpSettings.requireExtras(frame, EXTRAS_BYTES);
        int flags = extras.getInt();
        if ((flags & ~SUPPORTED_FLAGS) != 0) {
            throw new RefusedException(
                    KvStatus.NOT_SUPPORTED,
                    "stream flags are not supported: flags=0x%x, supported=0x%x".formatted(flags, SUPPORTED_FLAGS));
        }
        long startSequence = readSequence(extras.position(Long.BYTES));
        long endSequence = readSequence(extras);
        var position = new Position(extras.getLong(), startSequence, readSequence(extras), readSequence(extras));
        if (startSequence > Math.min(endSequence, position.snapshotEnd()) || startSequence < position.snapshotStart()) {
            throw new RefusedException(
                    KvStatus.OUT_OF_RANGE,
                    "start must be in the snapshot, and not after end: start=%d, end=%d, snapshot_start=%d, snapshot_end=%d"
                            .formatted(startSequence, endSequence, position.snapshotStart(), position.snapshotEnd()));
        }
        return new DcpStreamRequest(flags, position, endSequence, parseFilter(frame.value(), settings, manifest));
    }

    /** Replaces the sequences that the flags make relative to the end of {@code log}. */
    DcpStreamRequest resolveSequences(FailoverLog log) {
        long last = log.lastSequence();
        return new DcpStreamRequest(
                flags,
                (flags & FROM_LATEST_FLAG) == 0 ? position : new Position(log.getCurrentId(), last, last, last),
                (flags & (DISK_ONLY_FLAG | TO_LATEST_FLAG)) == 0 ? endSequence : last,
                filter);
    }

    /** Returns whether a replica that lacks the latest changes may answer differently from the leader. */
    boolean dependsOnLatestChange(FailoverLog log) {
        return (flags & (DISK_ONLY_FLAG | TO_LATEST_FLAG | FROM_LATEST_FLAG)) != 0 || !canResume(log);
    }

    boolean canResume(FailoverLog log) {
        return position.canResume(log, needsPurgedDeletes());
    }

    boolean needsPurgedDeletes() {
        return (flags & IGNORE_PURGES_FLAG) == 0;
    }

    // Sequences are unsigned, and all ones stands for no end.
    private static long readSequence(ByteBuffer extras) {
        long sequence = extras.getLong();
        return sequence < 0 ? Long.MAX_VALUE : sequence;
    }

    private static Predicate<CollectionName> parseFilter(
            byte[] json, DcpSettings settings, CollectionManifest manifest) {
        Options options = parseOptions(json);
        if (options.sid() != null) {
            throw new RefusedException(KvStatus.NOT_SUPPORTED, "stream IDs are not supported: sid=" + options.sid());
        }
        if (options.collections() == null && options.scope() == null) {
            return settings.hasCollections()
                    ? collection -> !collection.equals(CollectionManifest.SYSTEM_COLLECTION)
                    : CollectionName::isDefault;
        }
        if (!settings.hasCollections() || (options.collections() != null && options.scope() != null)) {
            throw new MalformedDataException("a filter needs the collections feature, and either collections or scope");
        }
        if (options.collections() != null) {
            var collections = new HashSet<CollectionName>();
            for (String id : options.collections()) {
                CollectionName collection = manifest.findCollection(parseId(id));
                if (collection == null) {
                    throw new RefusedException(
                            KvStatus.UNKNOWN_COLLECTION, "collection does not exist: collection_id=0x" + id);
                }
                collections.add(collection);
            }
            return collections::contains;
        }
        String scope = manifest.findScope(parseId(options.scope()));
        if (scope == null) {
            throw new RefusedException(KvStatus.UNKNOWN_SCOPE, "scope does not exist: scope_id=0x" + options.scope());
        }
        return collection -> collection.getScope().equals(scope);
    }

    private static Options parseOptions(byte[] json) {
        try {
            Options options = json.length == 0 ? null : ApiJson.fromBytes(json, Options.class);
            return options == null ? new Options(null, null, null) : options;
        } catch (UncheckedIOException exception) {
            throw new MalformedDataException(
                    "value must be a JSON object of stream options: " + exception.getMessage());
        }
    }

    private static int parseId(@Nullable String text) {
        if (text == null || !text.matches("[0-9a-fA-F]{1,8}")) {
            throw new MalformedDataException("id must have 1 to 8 hexadecimal digits: id=" + text);
        }
        return Integer.parseUnsignedInt(text, 16);
    }
}
