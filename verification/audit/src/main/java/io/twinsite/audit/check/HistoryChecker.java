package io.twinsite.audit.check;

import io.twinsite.audit.history.Change;
import io.twinsite.audit.history.Conflict;
import io.twinsite.audit.history.FeedExpiration;
import io.twinsite.audit.history.FeedRecord;
import io.twinsite.audit.history.History;
import io.twinsite.audit.history.Site;
import io.twinsite.audit.history.Version;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Splits a history by key and site, and runs every check on each part. */
public final class HistoryChecker {
    private HistoryChecker() {}

    public static void checkHistory(History history, Findings findings) {
        var operations = history.operations().stream()
                .collect(Collectors.groupingBy(operation -> operation.request().key()));
        var changes = history.feed().changes().stream().collect(Collectors.groupingBy(Change::key));
        var pausedChanges = history.pausedFeed().changes().stream().collect(Collectors.groupingBy(Change::key));
        var expirations = Stream.of(history.feed(), history.pausedFeed())
                .flatMap(feed -> feed.expirations().stream())
                .toList();
        var conflicts = history.conflicts().stream().collect(Collectors.groupingBy(Conflict::key));
        var skippedWrites = new ArrayList<Version>();
        var justifiedExpirations = new HashSet<FeedExpiration>();
        Stream.of(operations, changes, pausedChanges, conflicts)
                .flatMap(byKey -> byKey.keySet().stream())
                .distinct()
                .forEach(key -> {
                    var keyHistory = new History(
                            operations.getOrDefault(key, List.of()),
                            new FeedRecord(
                                    changes.getOrDefault(key, List.of()),
                                    history.feed().expirations()),
                            new FeedRecord(
                                    pausedChanges.getOrDefault(key, List.of()),
                                    history.pausedFeed().expirations()),
                            history.feedSettings(),
                            conflicts.getOrDefault(key, List.of()),
                            history.omittedBodyCounts(),
                            history.nodeFaultsStartNanos(),
                            history.convergedNanos());
                    var east = new SiteView(keyHistory, keyHistory.feed(), Site.EAST);
                    var west = new SiteView(keyHistory, keyHistory.feed(), Site.WEST);
                    checkSite(keyHistory, east, west, skippedWrites, findings);
                    checkSite(keyHistory, west, east, skippedWrites, findings);
                    expirations.stream()
                            .filter(expiration ->
                                    new ExpirationCheck(keyHistory, east, west).isJustified(key, expiration)
                                            || new ExpirationCheck(keyHistory, west, east).isJustified(key, expiration))
                            .forEach(justifiedExpirations::add);
                });
        expirations.forEach(expiration -> findings.recordCase(
                "Feed cursor expires only before a purgeable delete",
                justifiedExpirations.contains(expiration),
                expiration));
        history.omittedBodyCounts().forEach((site, omittedCount) -> {
            var writes =
                    skippedWrites.stream().filter(write -> write.site() == site).toList();
            findings.recordCase(
                    "Rule 9 skipped writes do not exceed the omitted bodies",
                    writes.size() <= omittedCount,
                    writes.size(),
                    omittedCount,
                    writes.stream().findFirst());
        });
    }

    private static void checkSite(
            History history, SiteView local, SiteView peer, List<Version> skippedWrites, Findings findings) {
        new OrderCheck(local, findings).checkKey();
        new ValueCheck(local, peer, findings).checkKey();
        new VerdictCheck(history, local, peer, skippedWrites, findings).checkKey();
        new ConflictLogCheck(history, local, peer, findings).checkKey();
        new LockCheck(history, local, findings).checkKey();
        new ConvergenceCheck(history, local, peer, findings).checkKey();

        var pausedReader = new SiteView(history, history.pausedFeed(), local.site);
        new OrderCheck(pausedReader, findings).checkFeed();
        new OrderCheck(local, findings).checkAgreement(pausedReader);
        new ConvergenceCheck(history, local, peer, findings).checkCopy(pausedReader);
    }
}
