package io.twinsite.server.gateway;

import io.twinsite.server.node.NodeServices;
import io.twinsite.shard.peer.NodeId;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** Reads a report from many nodes at once. A node that does not answer is asked again through one that did. */
public final class NodePoll<R> {
    private static final Duration RELAY_DELAY = Duration.ofMillis(500);

    private final NodeId self;
    private final Duration timeout;
    private final BiFunction<NodeId, NodeId, R> reportReader;

    /** {@code reportReader} calls its first argument, and returns the report of its second. */
    NodePoll(NodeId self, Duration timeout, BiFunction<NodeId, NodeId, R> reportReader) {
        this.self = self;
        this.timeout = timeout;
        this.reportReader = reportReader;
    }

    /** Registers the procedure {@code name}, and another that relays a call to it. */
    public static <R> NodePoll<R> register(
            NodeServices services, String name, Class<R> reportType, Duration timeout, Supplier<R> localReport) {
        var direct = new Procedure<>(services, name, NodeId.class, reportType, _ -> localReport.get());
        var relay = new Procedure<>(
                services,
                name + ".relay",
                NodeId.class,
                reportType,
                target -> direct.callNode(target, target, timeout));
        return new NodePoll<>(
                services.self(),
                timeout,
                (callee, target) -> (callee.equals(target) ? direct : relay).callNode(callee, target, timeout));
    }

    /** Returns the reports that arrived within the timeout. */
    public NavigableMap<NodeId, R> collectReports(List<NodeId> nodes) {
        var directCalls = new HashMap<NodeId, CompletableFuture<R>>();
        nodes.forEach(node -> directCalls.put(node, startCall(node, node)));
        awaitCalls(directCalls, RELAY_DELAY);

        List<NodeId> relays = nodes.stream()
                .filter(collectResults(directCalls).keySet()::contains)
                .toList();
        var calls = new HashMap<>(directCalls);
        directCalls.forEach((node, directCall) -> {
            if (!relays.contains(node)) {
                relays.stream()
                        .filter(relay -> !relay.equals(self))
                        .min(Comparator.comparing(relay -> relay.site() != node.site()))
                        .ifPresent(relay -> calls.put(node, selectFirstSuccess(directCall, startCall(relay, node))));
            }
        });
        awaitCalls(calls, timeout.minus(RELAY_DELAY));
        return collectResults(calls);
    }

    private CompletableFuture<R> startCall(NodeId callee, NodeId target) {
        return CompletableFuture.supplyAsync(() -> reportReader.apply(callee, target), Thread::startVirtualThread);
    }

    private CompletableFuture<R> selectFirstSuccess(CompletableFuture<R> first, CompletableFuture<R> second) {
        return first.exceptionallyCompose(_ -> second)
                .applyToEither(second.exceptionallyCompose(_ -> first), report -> report);
    }

    private void awaitCalls(Map<NodeId, CompletableFuture<R>> calls, Duration maxWait) {
        Blocking.awaitCompletion(CompletableFuture.allOf(calls.values().toArray(CompletableFuture[]::new)), maxWait);
    }

    private NavigableMap<NodeId, R> collectResults(Map<NodeId, CompletableFuture<R>> calls) {
        var reports = new TreeMap<NodeId, R>();
        calls.forEach((node, call) -> {
            if (call.state() == Future.State.SUCCESS) {
                reports.put(node, call.resultNow());
            }
        });
        return reports;
    }
}
