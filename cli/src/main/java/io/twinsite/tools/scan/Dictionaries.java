package io.twinsite.tools.scan;

import com.github.luben.zstd.ZstdDictDecompress;
import io.twinsite.model.BodyDecompressor;
import io.twinsite.model.Content;
import io.twinsite.model.ContentView;
import io.twinsite.model.RecordView;
import io.twinsite.tools.ToolException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The compression dictionaries that a command has received from a site or read from a backup. Thread-safe. */
public final class Dictionaries {
    private record Dictionary(byte[] bytes, ZstdDictDecompress tables) {}

    private final Map<Long, Dictionary> dictionariesById = new ConcurrentHashMap<>();

    public void addDictionary(byte[] bytes) {
        dictionariesById.computeIfAbsent(
                BodyDecompressor.computeDictionaryId(bytes), _ -> new Dictionary(bytes, new ZstdDictDecompress(bytes)));
    }

    public Set<Long> getIds() {
        return dictionariesById.keySet();
    }

    public byte[] getBytes(long id) {
        return getDictionary(id).bytes();
    }

    public Decoder createDecoder() {
        return new Decoder();
    }

    private Dictionary getDictionary(long id) {
        Dictionary dictionary = dictionariesById.get(id);
        if (dictionary == null) {
            throw new ToolException("a compression dictionary is missing or damaged: id=" + Long.toHexString(id));
        }
        return dictionary;
    }

    /** Restores the client's bytes, for one thread. */
    public final class Decoder implements AutoCloseable {
        private static final int BUFFER_BYTES = 128 << 10;

        private final BodyDecompressor decompressor = new BodyDecompressor();
        private final byte[] buffer = new byte[BUFFER_BYTES];

        private Decoder() {}

        /** Makes the content of {@code record} view its raw body until the next call, and returns it. */
        public ContentView decodeView(RecordView record) {
            ContentView content = record.getContent();
            decompressor.decodeBody(content, id -> getDictionary(id).tables(), buffer);
            return content;
        }

        public Content decodeContent(RecordView record) {
            return decodeView(record).decodeContent();
        }

        @Override
        public void close() {
            decompressor.close();
        }
    }
}
