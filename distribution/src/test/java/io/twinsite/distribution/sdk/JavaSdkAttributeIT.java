package io.twinsite.distribution.sdk;

import static com.couchbase.client.java.kv.MutateInOptions.mutateInOptions;
import static io.twinsite.distribution.fixture.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.couchbase.client.core.error.AmbiguousTimeoutException;
import com.couchbase.client.core.error.DocumentExistsException;
import com.couchbase.client.core.error.DocumentNotFoundException;
import com.couchbase.client.core.error.ValueTooLargeException;
import com.couchbase.client.core.error.subdoc.DeltaInvalidException;
import com.couchbase.client.core.error.subdoc.DocumentNotJsonException;
import com.couchbase.client.core.error.subdoc.DocumentTooDeepException;
import com.couchbase.client.core.error.subdoc.NumberTooBigException;
import com.couchbase.client.core.error.subdoc.PathExistsException;
import com.couchbase.client.core.error.subdoc.PathInvalidException;
import com.couchbase.client.core.error.subdoc.PathMismatchException;
import com.couchbase.client.core.error.subdoc.PathNotFoundException;
import com.couchbase.client.core.error.subdoc.PathTooDeepException;
import com.couchbase.client.core.error.subdoc.ValueInvalidException;
import com.couchbase.client.core.error.subdoc.ValueTooDeepException;
import com.couchbase.client.core.error.subdoc.XattrCannotModifyVirtualAttributeException;
import com.couchbase.client.java.Collection;
import com.couchbase.client.java.json.JsonArray;
import com.couchbase.client.java.json.JsonObject;
import com.couchbase.client.java.kv.GetOptions;
import com.couchbase.client.java.kv.IncrementOptions;
import com.couchbase.client.java.kv.LookupInResult;
import com.couchbase.client.java.kv.LookupInSpec;
import com.couchbase.client.java.kv.MutateInMacro;
import com.couchbase.client.java.kv.MutateInSpec;
import com.couchbase.client.java.kv.MutationResult;
import com.couchbase.client.java.kv.StoreSemantics;
import com.couchbase.client.java.kv.UpsertOptions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.model.Limits;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.http.ApiHeaders;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.WriteResult;
import io.twinsite.tools.api.ApiRequest;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class JavaSdkAttributeIT {
    @RegisterExtension
    @Order(SdkClients.CLUSTER_ORDER)
    static final TestCluster CLUSTER = new TestCluster();

    @RegisterExtension
    static final SdkClients SDK = new SdkClients(CLUSTER);

    private static final JsonObject BODY = JsonObject.create().put("dock", 1);
    private static final MutateInSpec SAME_BODY = MutateInSpec.replace("", BODY);
    private static final MutateInSpec OTHER_BODY = MutateInSpec.replace("", JsonObject.create());
    private static final MutateInSpec IMPORT =
            MutateInSpec.upsert("_import.run", 7).xattr().createPath();
    private static final MutateInSpec OWNER =
            MutateInSpec.upsert("owner.name", "a").xattr().createPath();
    private static final MutateInSpec ADD_SCAN = MutateInSpec.increment("scans", 1);
    private static final String ROLE_DENIAL = "role does not permit";

    private final String key = UUID.randomUUID().toString();
    private Collection east;
    private WriteResult created;

    @BeforeEach
    void createDocument() {
        east = SDK.getCollection("east");
        created = CLUSTER.putDocument("east", key, BODY.toString());
    }

    @Test
    void readsVersionAndBodyAtomically() {
        String timestamp = Long.toString(created.version().timestamp());

        var result = east.lookupIn(
                key,
                List.of(
                        LookupInSpec.get(""),
                        LookupInSpec.get("_vv").xattr(),
                        LookupInSpec.exists("owner").xattr()));

        assertThat(result.cas()).isEqualTo(created.cas());
        assertThat(result.contentAsObject(0)).isEqualTo(BODY);
        assertThat(result.contentAsObject(1).toMap())
                .isEqualTo(Map.of(
                        "version", Map.of("timestamp", timestamp, "site", "east"),
                        "vector", Map.of("east", timestamp, "west", "0")));
        assertThat(result.exists(2)).isFalse();
    }

    @Test
    void showsTimedOutWriteAsQueuedUntilItIsApplied() {
        var specs = List.<LookupInSpec>of(LookupInSpec.get("$queued_writes").xattr(), LookupInSpec.get(""));
        var newBody = JsonObject.create().put("dock", 2);
        long token = east.getAndLock(key, Duration.ofSeconds(30)).cas();

        assertThatThrownBy(() ->
                        east.upsert(key, newBody, UpsertOptions.upsertOptions().timeout(Duration.ofSeconds(1))))
                .isInstanceOf(AmbiguousTimeoutException.class);

        waitUntil("the write is queued", () -> east.lookupIn(key, specs).contentAs(0, Long.class) == 1);
        assertThat(east.lookupIn(key, specs).contentAsObject(1)).isEqualTo(BODY);
        east.unlock(key, token);
        waitUntil("the queue is empty", () -> east.lookupIn(key, specs).contentAs(0, Long.class) == 0);
        assertThat(east.lookupIn(key, specs).contentAsObject(1)).isEqualTo(newBody);
    }

    @Test
    void importsWithoutChangingTheVersion() {
        var casMacro = MutateInSpec.upsert("_import.cas", MutateInMacro.CAS).xattr();

        long cas = SDK.getCollection("east", Role.IMPORTER)
                .mutateIn(
                        key,
                        List.of(SAME_BODY, IMPORT, casMacro),
                        mutateInOptions().cas(created.cas()))
                .cas();

        assertThat(cas).isGreaterThan(created.cas());
        assertThat(readString(east, "_import.cas")).isEqualTo("0x%016x", Long.reverseBytes(cas));
        assertThat(readString(east, "_vv.version.timestamp"))
                .isEqualTo("%d", created.version().timestamp());
    }

    @Test
    void replicatesUserAttributesButNotLocalOnes() {
        Collection west = SDK.getCollection("west");
        CLUSTER.waitForDocument("west", key, BODY.toString());

        east.mutateIn(key, List.of(IMPORT, OWNER));

        waitUntil(
                "the attribute is replicated",
                () -> readAttribute(west, "owner").exists(0));
        assertThat(readString(west, "owner.name")).isEqualTo("a");
        assertThat(readAttribute(west, "_import").exists(0)).isFalse();
    }

    @Test
    void insertsReplacesAndRemovesPaths() {
        east.mutateIn(key, List.of(OWNER, MutateInSpec.insert("owner.shift", 1).xattr()));
        east.mutateIn(
                key,
                List.of(
                        MutateInSpec.replace("owner.shift", 2).xattr(),
                        MutateInSpec.remove("owner.name").xattr()));

        assertThat(readAttribute(east, "owner").contentAsObject(0).toMap()).isEqualTo(Map.of("shift", 2));
        assertThrows(PathNotFoundException.class, () -> readString(east, "owner.name"));
        assertThrows(PathMismatchException.class, () -> readString(east, "owner.shift.start"));
    }

    @Test
    void preservesTheTextOfFieldsBesideAnEdit() {
        String json = "{\"\u00e9\":[{\"n\":0}],\"n\":100.0,\"s\":\"\\uD800\",\"o\":{\"b\":true}}";
        CLUSTER.getClient("east")
                .fetchBytes(ApiRequest.put(ApiPaths.ATTRIBUTE, key, "owner").setBody(json));

        east.mutateIn(key, List.of(OWNER));

        assertThat(List.of("\u00e9", "n", "s", "o", "o.b"))
                .map(field -> new String(readAttribute(east, "owner." + field).contentAsBytes(0), UTF_8))
                .containsExactly("[{\"n\":0}]", "100.0", "\"\\uD800\"", "{\"b\":true}", "true");
    }

    @Test
    void appliesStoreSemantics() {
        var insert = mutateInOptions().storeSemantics(StoreSemantics.INSERT);
        assertThrows(DocumentExistsException.class, () -> east.mutateIn(key, List.of(OWNER), insert));
        east.remove(key);
        assertThrows(DocumentNotFoundException.class, () -> east.mutateIn(key, List.of(OWNER)));
        assertThrows(DocumentNotFoundException.class, () -> readAttribute(east, "_vv"));

        east.mutateIn(key, List.of(OWNER, SAME_BODY), insert);

        assertThat(east.get(key).contentAsObject()).isEqualTo(BODY);
    }

    @Test
    void refusesInvalidMutationsAsAWhole() {
        var duplicateInsert = MutateInSpec.insert("owner", 1).xattr();
        var versionWrite = MutateInSpec.upsert("_vv", 1).xattr();
        var largeValue = MutateInSpec.upsert("note", "x".repeat(Limits.MAX_ATTRIBUTE_BYTES))
                .xattr();

        assertThrows(PathExistsException.class, () -> east.mutateIn(key, List.of(OWNER, duplicateInsert)));
        assertThrows(
                XattrCannotModifyVirtualAttributeException.class,
                () -> east.mutateIn(key, List.of(OWNER, versionWrite)));
        assertThrows(ValueTooLargeException.class, () -> east.mutateIn(key, List.of(largeValue)));
        assertThatThrownBy(() -> east.mutateIn(key, List.of(IMPORT, SAME_BODY))).hasMessageContaining("CAS");
        assertThatThrownBy(() -> east.mutateIn(
                        key, List.of(OWNER, MutateInSpec.increment("scans", 1).xattr())))
                .hasMessageContaining("counter operations on attributes");

        assertThat(east.get(key).cas()).isEqualTo(created.cas());
    }

    @Test
    void restrictsImporterToLocalAttributes() {
        Collection importer = SDK.getCollection("east", Role.IMPORTER);
        var underCas = mutateInOptions().cas(created.cas());
        var upsert = mutateInOptions().storeSemantics(StoreSemantics.UPSERT);

        assertThatThrownBy(() -> importer.mutateIn(key, List.of(OWNER))).hasMessageContaining(ROLE_DENIAL);
        assertThatThrownBy(() -> importer.mutateIn(key, List.of(IMPORT, OTHER_BODY), underCas))
                .hasMessageContaining(ROLE_DENIAL);
        assertThatThrownBy(() -> importer.mutateIn(key, List.of(SAME_BODY), underCas))
                .hasMessageContaining(ROLE_DENIAL);
        assertThatThrownBy(() -> importer.mutateIn("absent", List.of(IMPORT), upsert))
                .hasMessageContaining(ROLE_DENIAL);
        assertThatThrownBy(() -> importer.mutateIn(key, List.of(IMPORT, ADD_SCAN)))
                .hasMessageContaining(ROLE_DENIAL);
        assertThatThrownBy(() -> importer.remove(key)).hasMessageContaining(ROLE_DENIAL);

        assertThat(importer.get(key).cas()).isEqualTo(created.cas());
    }

    @Test
    void restrictsReadOnlyUserToReads() {
        Collection reader = SDK.getCollection("east", Role.READ_ONLY);

        assertThatThrownBy(() -> reader.upsert(key, 1)).hasMessageContaining(ROLE_DENIAL);
        assertThatThrownBy(() -> reader.mutateIn(key, List.of(IMPORT))).hasMessageContaining(ROLE_DENIAL);

        assertThat(reader.get(key).cas()).isEqualTo(created.cas());
    }

    @Test
    void editsPathsInBodyAndReplicatesUntouchedBytes() {
        CLUSTER.putDocument("east", key, "{ \"weight\" : 1.50, \"dock\": 1, \"old\": 0}");

        var result = east.mutateIn(
                key,
                List.of(
                        MutateInSpec.replace("dock", 2),
                        MutateInSpec.remove("old"),
                        MutateInSpec.decrement("dock", 5),
                        OWNER,
                        MutateInSpec.insert("`a.b`.c", true).createPath(),
                        MutateInSpec.arrayAppend("stops", List.of(2, 4)).createPath(),
                        MutateInSpec.arrayPrepend("stops", List.of(1)),
                        MutateInSpec.arrayInsert("stops[2]", List.of(3)),
                        MutateInSpec.arrayAddUnique("stops", 5),
                        MutateInSpec.increment("stops[-1]", 10)));

        assertThat(List.of(result.contentAs(2, Long.class), result.contentAs(9, Long.class)))
                .containsExactly(-3L, 15L);
        CLUSTER.waitForDocument(
                "west", key, "{ \"weight\" : 1.50, \"dock\": -3,\"a.b\":{\"c\":true},\"stops\":[1,2,3,4,15]}");
        assertThat(readString(SDK.getCollection("west"), "owner.name")).isEqualTo("a");
    }

    @Test
    void readsPathsProjectionsAndExpiry() {
        String body = "{\"dock\":1,\"truck\":{\"id\":7,\"stops\":[\"a\",\"b\"]}}";
        east.upsert(key, JsonObject.fromJson(body));

        var result = east.lookupIn(
                key,
                List.of(
                        LookupInSpec.get("truck.stops[-1]"),
                        LookupInSpec.count("truck.stops"),
                        LookupInSpec.exists("dock"),
                        LookupInSpec.exists("absent"),
                        LookupInSpec.get("dock.id"),
                        LookupInSpec.get("$document.value_bytes").xattr()));
        var projection = east.get(key, GetOptions.getOptions().project("truck.id", "absent"));
        var withExpiry = east.get(key, GetOptions.getOptions().withExpiry(true));

        assertThat(result.contentAs(0, String.class)).isEqualTo("b");
        assertThat(result.contentAs(1, Integer.class)).isEqualTo(2);
        assertThat(List.of(result.exists(2), result.exists(3))).containsExactly(true, false);
        assertThrows(PathMismatchException.class, () -> result.contentAs(4, Integer.class));
        assertThat(result.contentAs(5, Integer.class)).isEqualTo(body.length());
        assertThat(projection.contentAsObject()).hasToString("{\"truck\":{\"id\":7}}");
        assertThat(withExpiry.contentAsObject()).isEqualTo(JsonObject.fromJson(body));
        assertThat(withExpiry.expiryTime()).isEmpty();
    }

    @Test
    void readsFlagsWithSignBitTogetherWithExpiry() {
        long flags = 0x8200_0000L;
        CLUSTER.getClient("east")
                .fetchBytes(ApiRequest.put(ApiPaths.DOCUMENT, key)
                        .setHeader(ApiHeaders.DOCUMENT_FLAGS, Long.toString(flags))
                        .setBody(BODY.toString()));

        var result = east.get(key, GetOptions.getOptions().withExpiry(true));
        var lookup =
                east.lookupIn(key, List.of(LookupInSpec.get("$document.flags").xattr()));

        assertThat(result).hasFieldOrPropertyWithValue("flags", (int) flags);
        assertThat(lookup.contentAs(0, Long.class)).isEqualTo(flags);
    }

    @Test
    void storeSemanticsCreateParentsOfAttributePaths() {
        for (StoreSemantics semantics : List.of(StoreSemantics.UPSERT, StoreSemantics.INSERT)) {
            east.mutateIn(
                    key + semantics,
                    List.of(MutateInSpec.upsert("owner.address.city", "a").xattr(), ADD_SCAN),
                    mutateInOptions().storeSemantics(semantics));

            var result = east.lookupIn(
                    key + semantics,
                    List.of(LookupInSpec.get("owner.address.city").xattr()));
            assertThat(result.contentAs(0, String.class)).isEqualTo("a");
        }
        assertRefused("{}", MutateInSpec.upsert("driver.name", "a").xattr(), PathNotFoundException.class);
    }

    @Test
    void reportsPathFailuresWithTheSdksExceptions() {
        String deepArray = "[".repeat(40) + "]".repeat(40);

        assertRefused("{}", MutateInSpec.upsert("a.b", 1), PathNotFoundException.class);
        assertRefused("{\"a\":1}", MutateInSpec.insert("a", 1), PathExistsException.class);
        assertRefused("[]", ADD_SCAN, PathMismatchException.class);
        assertRefused("{}", MutateInSpec.remove("a["), PathInvalidException.class);
        assertRefused("{}", MutateInSpec.remove("a.".repeat(32) + "a"), PathTooDeepException.class);
        assertRefused("{}", MutateInSpec.upsert("a", JsonArray.fromJson(deepArray)), ValueTooDeepException.class);
        assertRefused("{}", MutateInSpec.increment("a", 0), DeltaInvalidException.class);
        assertRefused("{\"scans\":9223372036854775807}", ADD_SCAN, ValueInvalidException.class);
        assertRefused("{\"scans\":9223372036854775808}", ADD_SCAN, NumberTooBigException.class);
        assertRefused("text", ADD_SCAN, DocumentNotJsonException.class);
        assertRefused(deepArray, ADD_SCAN, DocumentTooDeepException.class);
    }

    @Test
    void failsWholeLookupOfBodyThatCannotBeParsed() {
        var specs = List.<LookupInSpec>of(LookupInSpec.get("a"), LookupInSpec.get("b"));
        east.upsert(key, JsonArray.fromJson("[".repeat(40) + "]".repeat(40)));

        assertThrows(DocumentTooDeepException.class, () -> east.lookupIn(key, specs));
    }

    @Test
    void createsAndRemovesDocumentThroughPaths() {
        var specs = List.<MutateInSpec>of(MutateInSpec.upsert("truck.id", 7));
        var insert = mutateInOptions().storeSemantics(StoreSemantics.INSERT);

        assertThrows(DocumentExistsException.class, () -> east.mutateIn(key, specs, insert));
        east.mutateIn(key, List.of(MutateInSpec.remove("")));
        assertThrows(DocumentNotFoundException.class, () -> east.mutateIn(key, specs));
        east.mutateIn(key, specs, insert);

        assertThat(east.get(key).contentAsObject()).hasToString("{\"truck\":{\"id\":7}}");
    }

    @Test
    void supportsTheSdksQueue() {
        var queue = east.queue(key + "-queue", Integer.class);

        queue.addAll(List.of(1, 2, 3));

        assertThat(List.of(queue.remove(), queue.size())).containsExactly(1, 2);
    }

    @Test
    void countsConcurrentIncrementsOnce() {
        assertThatThrownBy(() -> east.binary().increment(key)).hasMessageContaining("not an unsigned 64-bit integer");
        east.remove(key);
        assertThrows(DocumentNotFoundException.class, () -> east.binary().increment(key));

        var results = Stream.generate(() -> east.async()
                        .binary()
                        .increment(key, IncrementOptions.incrementOptions().initial(1)))
                .limit(100)
                .toList();

        assertThat(results)
                .map(result -> result.join().content())
                .doesNotHaveDuplicates()
                .contains(1L, 100L);
        assertThat(east.binary().decrement(key).content()).isEqualTo(99);
        CLUSTER.waitForDocument("west", key, "99");
    }

    @Test
    void answersQueuedCounterAfterUnlock() {
        long token = east.getAndLock(key, Duration.ofSeconds(30)).cas();
        var queued = east.async().mutateIn(key, List.of(MutateInSpec.increment("dock", 4)));
        waitUntil(
                "the counter is queued",
                () -> readAttribute(east, "$queued_writes").contentAs(0, Long.class) == 1);

        east.unlock(key, token);

        assertThat(queued.join().contentAs(0, Long.class)).isEqualTo(5);
    }

    @Test
    void editsAndReadsSixteenPathsOfLargestBody() {
        int elementCount = Limits.MAX_BODY_BYTES / 2 - 1;
        CLUSTER.putDocument("east", key, "[" + "0,".repeat(elementCount - 1) + "0]");

        east.mutateIn(key, Collections.nCopies(16, MutateInSpec.increment("[-1]", 1)));

        var result = east.lookupIn(key, List.of(LookupInSpec.get("[-1]"), LookupInSpec.count("")));
        assertThat(List.of(result.contentAs(0, Integer.class), result.contentAs(1, Integer.class)))
                .containsExactly(16, elementCount);
    }

    @Test
    void reportsVerdictOfWriteByItsMutationToken() {
        Collection west = SDK.getCollection("west");
        CLUSTER.waitForDocument("west", key, BODY.toString());
        MutationResult loser;
        MutationResult winner;

        CLUSTER.getLink().cutLink();
        try {
            loser = east.mutateIn(key, List.of(ADD_SCAN));
            assertThat(readVerdict(east, loser)).isEqualTo("pending");
            winner = west.remove(key);
        } finally {
            CLUSTER.getLink().healLink();
        }

        waitUntil("the older write has lost", () -> readVerdict(east, loser).equals("lost"));
        waitUntil("the newer write is applied", () -> readVerdict(west, winner).equals("applied"));
        assertThat(readString(east, "$verdict." + Long.MAX_VALUE)).isEqualTo("not_issued");
    }

    private String readVerdict(Collection collection, MutationResult write) {
        return readString(
                collection, "$verdict." + write.mutationToken().orElseThrow().sequenceNumber());
    }

    private void assertRefused(String body, MutateInSpec spec, Class<? extends Exception> expectedType) {
        long cas = CLUSTER.putDocument("east", key, body).cas();

        assertThrows(expectedType, () -> east.mutateIn(key, List.of(OWNER, spec)));

        assertThat(east.exists(key).cas()).isEqualTo(cas);
    }

    private LookupInResult readAttribute(Collection collection, String path) {
        return collection.lookupIn(key, List.of(LookupInSpec.get(path).xattr()));
    }

    private String readString(Collection collection, String path) {
        return readAttribute(collection, path).contentAs(0, String.class);
    }
}
