package io.twinsite.distribution.sdk;

import static com.couchbase.client.java.kv.ReplaceOptions.replaceOptions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.couchbase.client.core.error.CasMismatchException;
import com.couchbase.client.core.error.CouchbaseException;
import com.couchbase.client.core.error.DocumentExistsException;
import com.couchbase.client.core.error.TimeoutException;
import com.couchbase.client.java.Cluster;
import com.couchbase.client.java.Collection;
import com.couchbase.client.java.json.JsonObject;
import com.couchbase.client.java.kv.RemoveOptions;
import com.couchbase.client.java.manager.bucket.BucketSettings;
import com.couchbase.client.java.manager.user.Group;
import com.couchbase.client.java.manager.user.User;
import com.couchbase.client.java.view.DesignDocumentNamespace;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.model.Limits;
import io.twinsite.protocol.config.ClusterFile;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.kv.KvFrame;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.dao.DataRetrievalFailureException;
import org.springframework.dao.OptimisticLockingFailureException;
import org.springframework.data.annotation.Id;
import org.springframework.data.annotation.Version;
import org.springframework.data.couchbase.SimpleCouchbaseClientFactory;
import org.springframework.data.couchbase.core.CouchbaseTemplate;
import org.springframework.data.couchbase.core.convert.MappingCouchbaseConverter;

/** What frameworks and applications do around locks and at start-up. */
class ApplicationCompatibilityIT {
    @RegisterExtension
    @Order(SdkClients.CLUSTER_ORDER)
    static final TestCluster CLUSTER = new TestCluster();

    @RegisterExtension
    static final SdkClients SDK = new SdkClients(CLUSTER);

    private static final Duration LOCK_DURATION = Duration.ofMillis(Limits.MAX_LOCK_MILLIS);

    private final String key = UUID.randomUUID().toString();
    private Cluster connection;
    private Collection east;

    /** A Spring Data entity. */
    static final class Pallet {
        @Id
        String id;

        @Version
        long version;

        int dock;
    }

    @BeforeEach
    void openConnection() {
        east = SDK.getCollection("east");
        connection = SDK.getConnection(
                "east", CLUSTER.getLocalCluster().getCredentials().getUser(Role.APPLICATION));
    }

    @Test
    void savesLockedEntityWithSpringData() {
        var template = createTemplate();
        var pallet = savePallet(template);

        Pallet locked = template.findById(Pallet.class).withLock(LOCK_DURATION).one(key);
        pallet.version = locked.version;
        locked.dock = 7;
        template.save(locked);

        assertThat(template.findById(Pallet.class).one(key).dock).isEqualTo(7);
        assertThat(east.exists(key).cas()).isNotEqualTo(KvFrame.LOCKED_CAS);
        assertThrows(OptimisticLockingFailureException.class, () -> template.save(pallet));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void springDataSavesNoEntityThatItReadUnderAnotherLock(boolean hasTypeKey) {
        var template = createTemplate();
        if (hasTypeKey) {
            savePallet(template);
        } else {
            east.insert(key, JsonObject.create().put("dock", 1));
        }
        long token = east.getAndLock(key, LOCK_DURATION).cas();
        Pallet stale = template.findById(Pallet.class).one(key);
        Pallet projected =
                template.findById(Pallet.class).project("dock", "_class").one(key);

        assertThrows(OptimisticLockingFailureException.class, () -> template.save(stale));
        east.remove(key, RemoveOptions.removeOptions().cas(token));

        assertThrows(DataRetrievalFailureException.class, () -> template.save(stale));
        assertThrows(DataRetrievalFailureException.class, () -> template.save(projected));
        assertThat(east.exists(key).exists()).isFalse();
    }

    @Test
    void failsFalseConditionsWhileTheLockIsHeld() {
        long staleCas = east.insert(key, 1).cas();
        east.upsert(key, 2);
        long token = east.getAndLock(key, LOCK_DURATION).cas();

        assertThrows(DocumentExistsException.class, () -> east.insert(key, 3));
        assertThrows(
                CasMismatchException.class,
                () -> east.replace(key, 3, replaceOptions().cas(staleCas)));

        east.unlock(key, token);
        assertThat(east.get(key).contentAs(Integer.class)).isEqualTo(2);
    }

    @Test
    void describesTheBucketAndRefusesOtherManagementCalls() {
        var buckets = connection.buckets();
        var users = connection.users();
        var collections = connection.bucket(ClusterFile.DEFAULT_BUCKET).collections();
        BucketSettings settings = buckets.getBucket(ClusterFile.DEFAULT_BUCKET);
        assertThat(settings.name()).isEqualTo(ClusterFile.DEFAULT_BUCKET);

        List<Executable> calls = List.of(
                () -> buckets.getBucket("other"),
                buckets::getAllBuckets,
                () -> buckets.createBucket(BucketSettings.create("other")),
                () -> buckets.updateBucket(settings),
                () -> buckets.flushBucket(ClusterFile.DEFAULT_BUCKET),
                () -> buckets.dropBucket(ClusterFile.DEFAULT_BUCKET),
                users::getAllUsers,
                users::getAllGroups,
                users::getRoles,
                () -> users.upsertUser(new User("other")),
                () -> users.upsertGroup(new Group("other")),
                () -> users.dropUser("other"),
                () -> users.changePassword("other"),
                () -> collections.createScope("other"),
                () -> collections.createCollection("_default", "other"),
                () -> collections.dropScope("other"));
        assertThat(calls).allSatisfy(call -> assertThrows(CouchbaseException.class, call));
    }

    @Test
    @SuppressWarnings("deprecation") // Applications still call the view manager.
    void refusesManagementCallsOfOtherServicesWithoutTimeout() {
        var bucket = connection.bucket(ClusterFile.DEFAULT_BUCKET);

        List<Executable> calls = List.of(
                () -> connection.queryIndexes().getAllIndexes(ClusterFile.DEFAULT_BUCKET),
                () -> connection.queryIndexes().createPrimaryIndex(ClusterFile.DEFAULT_BUCKET),
                () -> east.queryIndexes().getAllIndexes(),
                () -> connection.searchIndexes().getAllIndexes(),
                () -> connection.analyticsIndexes().getAllDatasets(),
                () -> connection.eventingFunctions().getAllFunctions(),
                () -> bucket.viewIndexes().getAllDesignDocuments(DesignDocumentNamespace.PRODUCTION),
                () -> bucket.viewIndexes().getDesignDocument("other", DesignDocumentNamespace.PRODUCTION));

        assertThat(calls)
                .allSatisfy(call -> assertThat(assertThrows(CouchbaseException.class, call))
                        .isNotInstanceOf(TimeoutException.class));
    }

    private CouchbaseTemplate createTemplate() {
        var converter = new MappingCouchbaseConverter();
        converter.afterPropertiesSet();
        return new CouchbaseTemplate(
                new SimpleCouchbaseClientFactory(connection, ClusterFile.DEFAULT_BUCKET, null), converter);
    }

    private Pallet savePallet(CouchbaseTemplate template) {
        var pallet = new Pallet();
        pallet.id = key;
        template.save(pallet);
        return pallet;
    }
}
