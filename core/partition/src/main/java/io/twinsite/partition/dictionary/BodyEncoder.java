package io.twinsite.partition.dictionary;

import io.twinsite.model.Attributes;
import io.twinsite.model.Content;
import io.twinsite.model.Key;
import io.twinsite.partition.compression.BodyCompressor;
import io.twinsite.partition.compression.BodyDictionary;
import io.twinsite.partition.shard.ShardContext;
import org.jspecify.annotations.Nullable;

/** Compresses a local write's body once; the log, the replicas, the link and the engine all carry the result. */
public final class BodyEncoder {
    /** A leader installs a dictionary only after writing this many times its size, so idle partitions never pay for one. */
    private static final int INSTALLATION_COST_FACTOR = 2;

    private final ShardContext context;
    private final PartitionDictionaries dictionaries;
    private long bytesAwaitingInstallation;

    public BodyEncoder(ShardContext context, PartitionDictionaries dictionaries) {
        this.context = context;
        this.dictionaries = dictionaries;
    }

    public Content encodeContent(Key key, int flags, byte[] body, Attributes userAttributes) {
        var dictionary = BodyCompressor.isSizeSupported(body) ? selectDictionary(key, body) : null;
        if (dictionary != null) {
            byte[] compressedBody = context.getCompressor().compressBody(body, dictionary);
            if (compressedBody.length < body.length) {
                return new Content(flags, BodyCompressor.ENCODING, compressedBody, userAttributes);
            }
        }
        return new Content(flags, Content.RAW, body, userAttributes);
    }

    // Every leader moves to its node's preferred dictionary, because the compressor is fast only with one loaded.
    private @Nullable BodyDictionary selectDictionary(Key key, byte[] body) {
        var registry = context.getDictionaries();
        if (registry.getPreferredDictionary() == null) {
            dictionaries.findLatestDictionary().ifPresent(registry::adoptDictionary);
        }
        registry.offerSample(key, body, context.getMonotonicNanos());
        var preferred = registry.getPreferredDictionary();
        if (preferred != null && !dictionaries.isActive(preferred)) {
            bytesAwaitingInstallation += body.length;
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
