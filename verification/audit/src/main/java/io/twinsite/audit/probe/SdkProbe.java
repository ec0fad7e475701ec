package io.twinsite.audit.probe;

import static com.couchbase.client.java.kv.MutateInOptions.mutateInOptions;
import static com.couchbase.client.java.kv.UpsertOptions.upsertOptions;

import com.couchbase.client.core.error.CouchbaseException;
import com.couchbase.client.core.error.TimeoutException;
import com.couchbase.client.core.msg.kv.DurabilityLevel;
import com.couchbase.client.java.Collection;
import com.couchbase.client.java.kv.LookupInSpec;
import com.couchbase.client.java.kv.MutateInSpec;
import io.twinsite.audit.check.Findings;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Imports and refused features through the official SDK. */
public final class SdkProbe {
    private static final String KEY = "probe-sdk";
    private static final Map<String, Integer> BODY = Map.of("dock", 1);

    private final Collection collection;
    private final Expectations expectations;

    public SdkProbe(Collection collection, Findings findings) {
        this.collection = collection;
        expectations = new Expectations("Probe: SDK", findings);
    }

    public void runProbes() {
        for (DurabilityLevel level : DurabilityLevel.values()) {
            long cas = collection
                    .upsert(KEY, BODY, upsertOptions().durability(level))
                    .cas();
            expectations.expectEqual(
                    "CAS after a write with durability=" + level,
                    cas,
                    collection.exists(KEY).cas());
        }
        probeRefusals();
        probeImports();
    }

    private void probeRefusals() {
        var minute = Duration.ofMinutes(1);
        expectRefusal("lock above 30 s", () -> collection.getAndLock(KEY, minute));
        expectRefusal("append", () -> collection.binary().append(KEY, new byte[1]));
        expectRefusal("increment of an object", () -> collection.binary().increment(KEY));
        expectRefusal("body above 20 MiB", () -> collection.upsert(KEY, "x".repeat(20 << 20)));
        expectRefusal(
                "counter in an attribute",
                () -> collection.mutateIn(
                        KEY, List.of(MutateInSpec.increment("dock", 2).xattr())));
        expectRefusal(
                "write of _vv",
                () -> collection.mutateIn(
                        KEY, List.of(MutateInSpec.upsert("_vv", 2).xattr())));
        expectRefusal(
                "import with expiry",
                () -> collection.mutateIn(
                        KEY,
                        List.of(MutateInSpec.upsert("_import", 2).xattr()),
                        mutateInOptions().expiry(minute)));
        expectRefusal("import with a body and no CAS", () -> importDocument(BODY, 0));
    }

    private void probeImports() {
        String original = readVersion();
        long cas = collection.get(KEY).cas();
        importDocument(BODY, cas);
        expectations.expectEqual("version after an import that rewrites the body", original, readVersion());
        expectRefusal("import with an old CAS", () -> importDocument(BODY, cas));
        long rewrittenCas = collection.upsert(KEY, BODY).cas();
        String rewritten = readVersion();
        expectations.expectEqual("an upsert of the same body keeps the version", false, original.equals(rewritten));
        importDocument(Map.of("dock", 2), rewrittenCas);
        expectations.expectEqual(
                "an import with another body keeps the version", false, rewritten.equals(readVersion()));
    }

    private void importDocument(Object body, long cas) {
        collection.mutateIn(
                KEY,
                List.of(MutateInSpec.upsert("_import", 1).xattr(), MutateInSpec.replace("", body)),
                mutateInOptions().cas(cas));
    }

    private String readVersion() {
        return collection
                .lookupIn(KEY, List.of(LookupInSpec.get("_vv").xattr()))
                .contentAsObject(0)
                .toString();
    }

    private void expectRefusal(String feature, Runnable call) {
        long cas = collection.get(KEY).cas();
        String outcome = "accepted";
        try {
            call.run();
        } catch (CouchbaseException e) {
            outcome = e instanceof TimeoutException ? "timed out" : "refused";
        }
        expectations.expectEqual(
                feature,
                List.of("refused", cas),
                List.of(outcome, collection.get(KEY).cas()));
    }
}
