package io.twinsite.server.collection;

import static io.twinsite.server.collection.CollectionManifest.EMPTY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinsite.model.Attributes;
import io.twinsite.model.CollectionName;
import io.twinsite.model.Content;
import io.twinsite.model.Document;
import io.twinsite.model.DocumentMetadata;
import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.ErrorCode;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.protocol.config.NodeConfig;
import io.twinsite.protocol.http.CollectionList;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManifestStoreTest {
    private static final CollectionName PALLETS = CollectionName.parse("fleet.pallets");
    private static final CollectionName SCANS = CollectionName.parse("fleet.scans");
    private static final CollectionName TRUCKS = CollectionName.parse("trucks");

    /** The hashes of these names give the same ID. */
    private static final List<CollectionName> COLLIDING =
            List.of(CollectionName.parse("c22193"), CollectionName.parse("c34119"));

    private final FakeSite east = new FakeSite(Site.EAST);
    private final FakeSite west = new FakeSite(Site.WEST);

    private static final class FakeSite {
        final Map<Key, Document> documents = new HashMap<>();
        final ArrayDeque<Runnable> actionsBeforeWrites = new ArrayDeque<>();
        final ManifestStore store;
        int writeCount;

        FakeSite(Site site) {
            store = new ManifestStore(site, this::executeRequest);
        }

        CollectionManifest createCollection(CollectionName collection) {
            return store.updateManifest(
                            EMPTY, manifest -> manifest.withEntries(CollectionList.ofCollection(collection)))
                    .manifest();
        }

        CollectionManifest readManifest() {
            return store.updateManifest(EMPTY, UnaryOperator.identity()).manifest();
        }

        void replicateTo(FakeSite peer) {
            Key key = CollectionManifest.getKey(store.site());
            peer.documents.put(key, documents.get(key));
        }

        private Response executeRequest(Request request) {
            if (!(request instanceof Request.Write write)) {
                Document document = documents.get(request.key());
                return document == null
                        ? new Response.Failure(ErrorCode.NOT_FOUND, "")
                        : new Response.Found(document, false, 0);
            }
            if (!actionsBeforeWrites.isEmpty()) {
                actionsBeforeWrites.remove().run();
            }
            Document current = documents.get(write.key());
            if (!write.condition()
                    .equals(
                            current == null
                                    ? Condition.ABSENT
                                    : Condition.ofCas(current.metadata().cas()))) {
                return new Response.Failure(ErrorCode.CAS_MISMATCH, "");
            }
            var version = new Version(++writeCount, store.site());
            var metadata =
                    new DocumentMetadata(version, new VersionVector(0, 0), false, writeCount, 0, Attributes.EMPTY);
            documents.put(
                    write.key(),
                    new Document(write.key(), metadata, Content.ofRaw(0, ((Update.Put) write.update()).body())));
            return new Response.Queued();
        }
    }

    @Test
    void keepsBothManifestsInOnePartition() {
        assertThat(CollectionManifest.getKey(Site.EAST).getPartition(NodeConfig.MAX_PARTITION_COUNT))
                .isEqualTo(CollectionManifest.getKey(Site.WEST).getPartition(NodeConfig.MAX_PARTITION_COUNT));
    }

    @Test
    void agreesOnNamesAndIdsAfterLinkCutAndThenStopsWriting() {
        east.createCollection(PALLETS);
        east.createCollection(SCANS);
        west.createCollection(TRUCKS);
        west.createCollection(PALLETS);

        exchangeManifests();
        int writeCount = east.writeCount + west.writeCount;
        exchangeManifests();

        assertThat(east.writeCount + west.writeCount).isEqualTo(writeCount);
        assertThat(east.readManifest().toList()).isEqualTo(west.readManifest().toList());
        assertThat(List.of(PALLETS, SCANS, TRUCKS))
                .allSatisfy(collection -> assertThat(east.readManifest().findId(collection))
                        .isNotNull()
                        .isEqualTo(west.readManifest().findId(collection)));
    }

    @Test
    void keepsEachIssuedIdIfBothSitesGaveItToDifferentCollections() {
        int id = east.createCollection(COLLIDING.getFirst()).findId(COLLIDING.getFirst());
        assertThat(west.createCollection(COLLIDING.getLast()).findId(COLLIDING.getLast()))
                .isEqualTo(id);

        exchangeManifests();

        assertThat(List.of(id, id + 1)).map(east.readManifest()::findCollection).isEqualTo(COLLIDING);
        assertThat(List.of(id, id + 1)).map(west.readManifest()::findCollection).isEqualTo(COLLIDING.reversed());
    }

    @Test
    void keepsConcurrentCreationOfAnotherNode() {
        east.createCollection(TRUCKS);
        east.actionsBeforeWrites.add(() -> east.createCollection(SCANS));

        east.createCollection(PALLETS);

        assertThat(east.readManifest().toList().listCollections()).contains(PALLETS, SCANS, TRUCKS);
    }

    @Test
    void regainsEntryAfterRestoredSiteOverwritesItsManifest() {
        east.createCollection(PALLETS);
        east.replicateTo(west);
        west.readManifest();

        east.documents.clear();
        east.createCollection(SCANS);
        exchangeManifests();

        assertThat(east.readManifest().toList().listCollections()).contains(PALLETS, SCANS);
    }

    @Test
    void putsBackEntryThatOnlyNodeRemembers() {
        CollectionManifest known = east.createCollection(PALLETS);
        east.documents.clear();

        east.store.updateManifest(known, UnaryOperator.identity());

        assertThat(east.readManifest().findId(PALLETS)).isEqualTo(known.findId(PALLETS));
    }

    @ParameterizedTest
    @ValueSource(strings = {"_system._manifest", "_hidden", "fleet._default", "%a.b"})
    void refusesReservedName(String text) {
        assertThatThrownBy(() -> east.createCollection(CollectionName.parse(text)))
                .hasMessageContaining("must not start");
        assertThat(east.writeCount).isZero();
    }

    private void exchangeManifests() {
        east.replicateTo(west);
        west.replicateTo(east);
        east.readManifest();
        west.readManifest();
    }
}
