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

/** Generates one site's writes: 1,000-byte documents, Zipf over a million own keys, and 4% shared keys. */
final class UpsertSource {
    private static final KeySpace KEYS =
            new KeySpace(KeySpace.generatePrefix(), 1_000_000, 40_000, 0, KeySpace.STANDARD_ZIPF_EXPONENT);

    record Upsert(String key, byte[] body) {}

    private final KeySelector keySelector;
    private final DocumentGenerator documents;
    private long nextBodyId = 1;

    UpsertSource(Site site) {
        var random = new SplittableRandom();
        keySelector = new KeySelector(KEYS, Mix.UPSERT, site, 1, Share.WHOLE, random);
        documents = new DocumentGenerator(new BodySize(1_000, false), random);
    }

    Upsert generateUpsert() {
        String key = KEYS.formatKey(keySelector.selectWriteKey());
        return new Upsert(key, documents.generateBody(Key.of(key), nextBodyId++));
    }
}
