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
import com.couchbase.client.core.error.subdoc.PathExistsException;
import com.couchbase.client.core.error.subdoc.PathMismatchException;
import com.couchbase.client.core.error.subdoc.PathNotFoundException;
import com.couchbase.client.core.error.subdoc.XattrCannotModifyVirtualAttributeException;
import com.couchbase.client.java.Collection;
import com.couchbase.client.java.json.JsonObject;
import com.couchbase.client.java.kv.LookupInResult;
import com.couchbase.client.java.kv.LookupInSpec;
import com.couchbase.client.java.kv.MutateInMacro;
import com.couchbase.client.java.kv.MutateInSpec;
import com.couchbase.client.java.kv.StoreSemantics;
import com.couchbase.client.java.kv.UpsertOptions;
import io.twinsite.distribution.fixture.TestCluster;
import io.twinsite.model.Limits;
import io.twinsite.protocol.config.Role;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.WriteResult;
import io.twinsite.tools.api.ApiRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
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
    void showsTimedOutWriteAsQueuedUntilItLands() {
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
        assertThatThrownBy(() -> east.mutateIn(key, List.of(OWNER, MutateInSpec.upsert("dock", 2))))
                .hasMessageContaining("paths inside the body");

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

    private LookupInResult readAttribute(Collection collection, String path) {
        return collection.lookupIn(key, List.of(LookupInSpec.get(path).xattr()));
    }

    private String readString(Collection collection, String path) {
        return readAttribute(collection, path).contentAs(0, String.class);
    }
}
