package io.twinsite.partition.compression;

import io.twinsite.model.BodyDecompressor;
import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.storage.CorruptionException;
import io.twinsite.storage.RecordTable;
import org.jspecify.annotations.Nullable;

/** Restores the client's bytes from one replica's stored content. */
public final class BodyDecoder {
    private final DictionaryRegistry registry;
    private final BodyCompressor compressor;
    private final RecordTable storedDictionaries;

    public BodyDecoder(DictionaryRegistry registry, BodyCompressor compressor, RecordTable storedDictionaries) {
        this.registry = registry;
        this.compressor = compressor;
        this.storedDictionaries = storedDictionaries;
    }

    public Content decodeContent(Content content) {
        if (content.encoding() == BodyDecompressor.BLOCK_ENCODING) {
            var view = new ContentView().wrap(content);
            compressor.decompressBlocks(view);
            return content.withRawBody(view.getBodyBuffer());
        }
        if (!BodyDecompressor.usesDictionary(content.encoding())) {
            return content;
        }

        var dictionary = loadDictionary(BodyCompressor.readDictionaryId(content.body()));
        byte[] body = compressor.decompressBody(content.body(), dictionary);
        return content.withRawBody(body);
    }

    /** Makes {@code content} view its raw body, which is valid until the shard compresses or decodes another. */
    public void decodeView(ContentView content) {
        if (content.getEncoding() == BodyDecompressor.BLOCK_ENCODING) {
            compressor.decompressBlocks(content);
        } else if (BodyDecompressor.usesDictionary(content.getEncoding())) {
            var dictionary = loadDictionary(BodyCompressor.readDictionaryId(content));
            compressor.decompressBody(content, dictionary, /* mayReuseBuffer= */ true);
        }
    }

    /** Compares what clients would read. The two sites may store one version in different encodings. */
    public boolean isSameContent(Content first, Content second) {
        return first.equals(second) || decodeContent(first).equals(decodeContent(second));
    }

    /** Returns whether {@code content} needs a dictionary that a replica with a later state may have removed. */
    public boolean usesRetiredDictionary(Content content, long wallNanos) {
        registry.setWallNanos(wallNanos);
        return BodyDecompressor.usesDictionary(content.encoding())
                && registry.isRetired(loadDictionary(BodyCompressor.readDictionaryId(content.body())));
    }

    /**
     * Returns the dictionary that a client needs for {@code content}, or null if that now needs none. No client gets a retired
     * dictionary, which may hold values that were deleted long ago (journal/dictionary-secrets.md).
     */
    public @Nullable BodyDictionary prepareForClient(ContentView content) {
        if (!BodyDecompressor.usesDictionary(content.getEncoding())) {
            return null;
        }
        var dictionary = loadDictionary(BodyCompressor.readDictionaryId(content));
        if (!registry.isRetired(dictionary)) {
            return dictionary;
        }
        decodeView(content);
        return null;
    }

    public BodyDictionary loadDictionary(long id) {
        var dictionary = registry.findDictionary(id);
        if (dictionary != null) {
            return dictionary;
        }
        byte[] bytes = storedDictionaries.getRecord(BodyDictionary.encodeRecordKey(id));
        if (bytes == null) {
            throw new CorruptionException("a compression dictionary is missing: id=" + Long.toHexString(id));
        }
        return registry.registerDictionary(bytes);
    }
}
