package io.twinsite.audit.check;

import io.twinsite.audit.history.Change;
import io.twinsite.audit.history.FeedExpiration;
import io.twinsite.audit.history.FeedRecord;
import io.twinsite.audit.history.History;
import io.twinsite.audit.history.Operation;
import io.twinsite.audit.history.Request.Kind;
import io.twinsite.audit.history.Site;
import io.twinsite.audit.history.Version;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the clients of one site learned about one key. Each CAS identifies one state of the document there. */
final class SiteView {
    final Site site;
    final List<Operation> operations;
    final List<Change> changes;
    /** The expired cursors of all partitions. */
    final List<FeedExpiration> expirations;

    final NavigableMap<Long, Version> versionsByCas = new TreeMap<>();
    final Set<Version> visibleVersions;
    /** The operations that produced a state, by the CAS that they returned. */
    final Map<Long, Operation> writersByCas = new HashMap<>();

    final Map<Long, Operation> putsByValueId = new HashMap<>();

    SiteView(History keyHistory, FeedRecord feed, Site site) {
        this.site = site;
        operations = keyHistory.operations().stream()
                .filter(operation -> operation.request().site() == site)
                .toList();
        changes =
                feed.changes().stream().filter(change -> change.site() == site).toList();
        expirations = feed.expirations().stream()
                .filter(expiration -> expiration.site() == site)
                .toList();
        changes.forEach(change -> versionsByCas.put(change.cas(), change.version()));
        visibleVersions = new HashSet<>(versionsByCas.values());
        for (Operation operation : operations) {
            Version version = operation.response().version();
            if (version != null) {
                visibleVersions.add(version);
            }
            if (version != null && operation.revealsCas()) {
                versionsByCas.putIfAbsent(operation.response().cas(), version);
            }
            if (operation.request().advancesCas() && operation.revealsCas()) {
                writersByCas.put(operation.response().cas(), operation);
            }
            if (operation.hasKind(Kind.PUT)) {
                putsByValueId.put(operation.request().argument(), operation);
            }
        }
    }

    List<Operation> selectOperations(Predicate<Operation> filter) {
        return operations.stream().filter(filter).toList();
    }

    /** Returns the version that {@code operation} wrote or read. The SDK returns only a CAS, which others may have resolved. */
    @Nullable
    Version findVersion(Operation operation) {
        Version version = operation.response().version();
        return version != null
                ? version
                : versionsByCas.get(operation.response().cas());
    }

    /** Returns the highest version that an operation selected by {@code filter} wrote or read. */
    Version findHighestVersion(Predicate<Operation> filter) {
        return operations.stream()
                .filter(filter)
                .flatMap(operation -> Stream.ofNullable(findVersion(operation)))
                .max(Comparator.naturalOrder())
                .orElse(new Version(0, site));
    }
}
