package io.twinsite.benchmarks;

import io.twinsite.bench.workload.BodySize;
import io.twinsite.bench.workload.DocumentGenerator;
import io.twinsite.bench.workload.KeySelector;
import io.twinsite.bench.workload.KeySpace;
import io.twinsite.bench.workload.Mix;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.tools.Share;
import java.util.SplittableRandom;

/** Generates one site's writes: 1,000-byte documents, 4% of them to shared keys. */
final class UpsertSource {
    static final KeySpace DEFAULT_KEYS =
            new KeySpace(KeySpace.generatePrefix(), 1_000_000, 40_000, 0, KeySpace.STANDARD_ZIPF_EXPONENT);

    record Upsert(String key, byte[] body) {}

    private final KeySpace keys;
    private final KeySelector keySelector;
    private final DocumentGenerator documents;
    private long nextBodyId = 1;

    UpsertSource(KeySpace keys, Site site) {
        this.keys = keys;
        var random = new SplittableRandom();
        keySelector = new KeySelector(keys, Mix.UPSERT, site, 1, Share.WHOLE, random);
        documents = new DocumentGenerator(new BodySize(1_000, false), random);
    }

    Upsert generateUpsert() {
        return generateUpsert(keySelector.selectWriteKey());
    }

    Upsert generateUpsert(int keyIndex) {
        String key = keys.formatKey(keyIndex);
        return new Upsert(key, documents.generateBody(Key.of(key), nextBodyId++));
    }
}
