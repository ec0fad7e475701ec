package io.twinsite.distribution.sdk;

import static com.couchbase.client.java.kv.GetOptions.getOptions;
import static com.couchbase.client.java.kv.RemoveOptions.removeOptions;
import static com.couchbase.client.java.kv.ReplaceOptions.replaceOptions;
import static com.couchbase.client.java.kv.UpsertOptions.upsertOptions;
import static io.twinsite.distribution.fixture.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.couchbase.client.core.error.AmbiguousTimeoutException;
import com.couchbase.client.core.error.CasMismatchException;
import com.couchbase.client.core.error.DocumentExistsException;
import com.couchbase.client.core.error.DocumentNotFoundException;
import com.couchbase.client.core.error.DocumentNotLockedException;
import com.couchbase.client.core.error.ValueTooLargeException;
import com.couchbase.client.core.msg.kv.DurabilityLevel;
import com.couchbase.client.java.Collection;
import com.couchbase.client.java.codec.RawBinaryTranscoder;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.model.Limits;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.Explanation;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.tools.api.ApiRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class JavaSdkIT {
    @RegisterExtension
    @Order(SdkClients.CLUSTER_ORDER)
    static final TestCluster CLUSTER = new TestCluster();

    @RegisterExtension
    static final SdkClients SDK = new SdkClients(CLUSTER);

    private static final Duration LOCK_DURATION = Duration.ofMillis(Limits.MAX_LOCK_MILLIS);

    private final String key = "pallet \u00e9/" + UUID.randomUUID();
    private Collection east;

    @BeforeEach
    void openCollection() {
        east = SDK.getCollection("east");
    }

    @Test
    void enforcesTheConditionOfEachWrite() {
        assertThrows(DocumentNotFoundException.class, () -> east.replace(key, 0));
        long insertCas = east.insert(key, 1).cas();
        assertThrows(DocumentExistsException.class, () -> east.insert(key, 0));

        long replaceCas = east.replace(key, 2, replaceOptions().cas(insertCas)).cas();
        assertThrows(
                CasMismatchException.class,
                () -> east.replace(key, 0, replaceOptions().cas(insertCas)));
        assertThrows(
                CasMismatchException.class,
                () -> east.remove(key, removeOptions().cas(insertCas)));

        assertThat(east.get(key).cas()).isEqualTo(replaceCas).isGreaterThan(insertCas);
        assertThat(east.exists(key).cas()).isEqualTo(replaceCas);
        assertValueAtBothSites(2);
    }

    @Test
    void treatsTombstoneAsAbsent() {
        assertThat(east.exists(key).exists()).isFalse();
        east.upsert(key, 1);

        long removeCas = east.remove(key).cas();

        assertThat(east.exists(key).exists()).isFalse();
        assertThrows(DocumentNotFoundException.class, () -> east.get(key));
        assertThrows(DocumentNotFoundException.class, () -> east.remove(key));
        assertThrows(DocumentNotFoundException.class, () -> east.getAndLock(key, LOCK_DURATION));
        assertThat(east.insert(key, 2).cas()).isGreaterThan(removeCas);
    }

    @Test
    void acceptsEveryDurabilityLevel() {
        for (DurabilityLevel level : DurabilityLevel.values()) {
            east.upsert(key, level.name(), upsertOptions().durability(level));

            assertThat(east.get(key).contentAs(String.class)).isEqualTo(level.name());
        }
    }

    @Test
    void storesTheLargestBodyAndRefusesOneMoreByte() {
        byte[] body = new byte[Limits.MAX_BODY_BYTES];
        new Random(1).nextBytes(body);
        var options = upsertOptions().transcoder(RawBinaryTranscoder.INSTANCE);

        east.upsert(key, body, options);
        assertThrows(ValueTooLargeException.class, () -> east.upsert(key, new byte[body.length + 1], options));

        assertThat(east.get(key, getOptions().transcoder(RawBinaryTranscoder.INSTANCE))
                        .contentAsBytes())
                .isEqualTo(body);
    }

    @Test
    void refusesUnsupportedFeaturesWithoutEffect() {
        long cas = east.upsert(key, 1).cas();
        var user = CLUSTER.getLocalCluster().getCredentials().getUser(Role.APPLICATION);
        var bucket = SDK.getConnection("east", user).bucket(ClusterFile.DEFAULT_BUCKET);

        assertThatThrownBy(() -> east.binary().append(key, new byte[1])).hasMessageContaining("Twinsite supports get");
        assertThatThrownBy(() -> east.getAndLock(key, LOCK_DURATION.plusSeconds(1)))
                .hasMessageContaining("lock_millis=30000");
        assertThatThrownBy(() -> bucket.collection("other")
                        .upsert(key, 0, upsertOptions().timeout(Duration.ofSeconds(1))))
                .isInstanceOf(AmbiguousTimeoutException.class);

        assertThat(east.get(key).cas()).isEqualTo(cas);
    }

    @Test
    void answersDeferredWriteAfterUnlock() {
        long token = createLockedDocument(LOCK_DURATION);
        var deferredWrite = east.async().upsert(key, 2);
        waitForQueuedWrite();

        assertThat(east.get(key).cas()).isEqualTo(Long.MAX_VALUE);
        assertThat(east.exists(key).cas()).isEqualTo(KvFrame.LOCKED_CAS);
        assertThrows(CasMismatchException.class, () -> east.unlock(key, token - 1));
        assertThat(deferredWrite).isNotDone();
        east.unlock(key, token);

        assertThat(deferredWrite.join().cas()).isEqualTo(east.get(key).cas());
        assertValueAtBothSites(2);
    }

    @Test
    void appliesDeferredWriteAtExpiryAndRejectsTheExpiredToken() {
        long token = createLockedDocument(Duration.ofSeconds(1));

        east.upsert(key, 2);

        assertThrows(
                CasMismatchException.class,
                () -> east.replace(key, 0, replaceOptions().cas(token)));
        assertValueAtBothSites(2);
    }

    @Test
    void reportsDeferredWriteThatLosesToTheHolder() {
        long token = createLockedDocument(LOCK_DURATION);
        var deferredWrite = east.async().upsert(key, 2);
        waitForQueuedWrite();

        east.replace(key, 3, replaceOptions().cas(token));

        assertThatThrownBy(deferredWrite::join).hasCauseInstanceOf(CasMismatchException.class);
        assertThrows(DocumentNotLockedException.class, () -> east.unlock(key, token));
        assertValueAtBothSites(3);
        assertThat(explainDocument().conflicts()).hasSize(1);
    }

    @Test
    void defersReplicatedWriteUntilUnlock() {
        Collection west = SDK.getCollection("west");
        long token = createLockedDocument(LOCK_DURATION);
        west.upsert(key, 2);
        waitForQueuedWrite();

        assertThat(east.get(key).contentAs(Integer.class)).isEqualTo(1);
        east.unlock(key, token);

        CLUSTER.waitForDocument("east", key, "2");
    }

    @Test
    void runsTheScannerExample() {
        CLUSTER.putDocument("east", key, "{}");

        assertThat(Examples.runJavaScanner(CLUSTER, key, "B7").assertSuccess().stdout())
                .contains("verdict: applied");

        assertThat(CLUSTER.getDocument("west", key)).isEqualTo("{\"dock\":\"B7\"}");
    }

    @Test
    void runsTheReadmeExample(@TempDir Path directory) throws IOException {
        Examples.runReadmeExample(CLUSTER, directory).assertSuccess();

        assertThat(CLUSTER.getDocument("east", "pallet-7")).contains("\"load\":\"pumps\"", "\"dock\":\"B7\"");
    }

    private long createLockedDocument(Duration duration) {
        east.insert(key, 1);
        assertValueAtBothSites(1);
        return east.getAndLock(key, duration).cas();
    }

    private void waitForQueuedWrite() {
        waitUntil(
                "a write is queued",
                () -> explainDocument().sites().stream().anyMatch(site -> site.queuedWriteCount() == 1));
    }

    private Explanation explainDocument() {
        return CLUSTER.getClient("east").fetchJson(ApiRequest.get(ApiPaths.EXPLAIN, key), Explanation.class);
    }

    private void assertValueAtBothSites(int expected) {
        assertThat(east.get(key).contentAs(Integer.class)).isEqualTo(expected);
        CLUSTER.waitForDocument("west", key, Integer.toString(expected));
    }
}
