package io.twinsite.partition.dictionary;

import io.twinsite.model.Attributes;
import io.twinsite.model.BodyDecompressor;
import io.twinsite.model.ClusterVersion;
import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.model.Key;
import io.twinsite.partition.api.Update;
import io.twinsite.partition.compression.BlockCompression;
import io.twinsite.partition.compression.BodyCompressor;
import io.twinsite.partition.compression.BodyDictionary;
import io.twinsite.partition.shard.ShardContext;
import org.jspecify.annotations.Nullable;

/** Compresses a local write's body once; the log, the replicas, the link and the engine all carry the result. */
public final class BodyEncoder {
    /** A leader installs a dictionary only after writing this many times its size, so idle partitions never pay for one. */
    private static final int INSTALLATION_COST_FACTOR = 2;

    /** A larger body is compressed only ahead of its write, in several turns. This one takes about a millisecond. */
    private static final int MAX_INLINE_BODY_BYTES = 256 << 10;

    private final ShardContext context;
    private final PartitionDictionaries dictionaries;
    private long bytesAwaitingInstallation;

    public BodyEncoder(ShardContext context, PartitionDictionaries dictionaries) {
        this.context = context;
        this.dictionaries = dictionaries;
    }

    /** Returns null unless {@code body} is large, and the other site could decode it in blocks. */
    public static @Nullable BlockCompression startCompression(ShardContext context, byte[] body) {
        return BlockCompression.isSizeSupported(body.length)
                        && context.getClusterVersion().isActive(ClusterVersion.BLOCK_COMPRESSION)
                ? new BlockCompression(context.getCompressor(), body)
                : null;
    }

    public Content encodePut(Key key, Update.Put put) {
        return put.compressedBody() == null
                ? encodeContent(key, put.flags(), put.body(), Attributes.EMPTY)
                : new Content(put.flags(), BodyDecompressor.BLOCK_ENCODING, put.compressedBody(), Attributes.EMPTY);
    }

    public Content encodeContent(Key key, int flags, byte[] body, Attributes userAttributes) {
        BlockCompression compression = body.length <= MAX_INLINE_BODY_BYTES ? startCompression(context, body) : null;
        if (compression != null) {
            byte[] compressedBody = compression.compressBody();
            return compressedBody == null
                    ? new Content(flags, Content.RAW, body, userAttributes)
                    : new Content(flags, BodyDecompressor.BLOCK_ENCODING, compressedBody, userAttributes);
        }
        var content = new ContentView().wrapBody(flags, Content.RAW, body, 0, body.length);
        compressBody(key, content);
        byte[] storedBody = content.getEncoding() == Content.RAW
                ? body
                : content.decodeContent().body();
        return new Content(flags, content.getEncoding(), storedBody, userAttributes);
    }

    /**
     * Makes {@code content}, which is raw and has no attributes, view its compressed body if that is smaller. The view is
     * then valid until the shard compresses another body.
     */
    public void compressBody(Key key, ContentView content) {
        int rawBytes = content.getBodyBytes();
        var dictionary = BodyCompressor.isSizeSupported(rawBytes) ? selectDictionary(key, content) : null;
        if (dictionary == null) {
            return;
        }
        var compressor = context.getCompressor();
        int compressedBytes =
                compressor.compressBody(content.getBodyBuffer(), content.getBodyOffset(), rawBytes, dictionary);
        if (compressedBytes < rawBytes) {
            content.replaceBody(BodyCompressor.ENCODING, compressor.getOutputBuffer(), 0, compressedBytes);
        }
    }

    // Every leader moves to its node's preferred dictionary, because the compressor is fast only with one loaded.
    private @Nullable BodyDictionary selectDictionary(Key key, ContentView content) {
        var registry = context.getDictionaries();
        if (registry.getPreferredDictionary() == null) {
            dictionaries.findLatestDictionary().ifPresent(registry::adoptDictionary);
        }
        registry.offerSample(key, content, context.getMonotonicNanos());
        var preferred = registry.getPreferredDictionary();
        if (preferred != null && !dictionaries.isActive(preferred)) {
            bytesAwaitingInstallation += content.getBodyBytes();
            if (!dictionaries.isStored(preferred)
                    && bytesAwaitingInstallation < (long) INSTALLATION_COST_FACTOR * preferred.getBytes().length) {
                return null;
            }
            dictionaries.installDictionary(preferred);
            bytesAwaitingInstallation = 0;
        }
        return preferred;
    }
}
