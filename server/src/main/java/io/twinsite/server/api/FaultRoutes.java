package io.twinsite.server.api;

import io.netty.handler.codec.http.HttpMethod;
import io.twinsite.protocol.http.ApiPaths;
import io.twinsite.protocol.http.ClockOffset;
import io.twinsite.protocol.http.NodeFaults;
import io.twinsite.protocol.http.ProblemCode;
import io.twinsite.server.http.ApiException;
import io.twinsite.server.http.ApiRequest;
import io.twinsite.server.http.ApiResponse;
import io.twinsite.server.http.Route;
import io.twinsite.server.node.NodeServices;
import io.twinsite.server.security.Permission;
import io.twinsite.shard.peer.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The fault injection endpoints, which only nodes configured for testing accept. */
final class FaultRoutes {
    // Keeps the wall clock positive and within 63 bits of nanoseconds.
    private static final long MAX_OFFSET_MILLIS = Duration.ofDays(3650).toMillis();

    private static final long MAX_DELAY_MILLIS = 10_000;

    private final NodeServices services;

    FaultRoutes(NodeServices services) {
        this.services = services;
    }

    List<Route> getRoutes() {
        return List.of(
                new Route(HttpMethod.PUT, ApiPaths.CLOCK_FAULT, Permission.ADMINISTER, this::setClockOffset),
                new Route(HttpMethod.PUT, ApiPaths.NODE_FAULTS, Permission.ADMINISTER, this::setNodeFaults));
    }

    private void requireFaultInjection() {
        if (!services.config().faultInjection()) {
            throw new ApiException(ProblemCode.FORBIDDEN, "this node refuses fault commands: fault_injection=false");
        }
    }

    private ApiResponse setNodeFaults(ApiRequest request) {
        requireFaultInjection();
        NodeFaults faults = request.parseJsonBody(NodeFaults.class);
        Duration syncDelay = parseDelay("sync_delay_millis", faults.syncDelayMillis());
        Duration sendDelay = parseDelay("send_delay_millis", faults.sendDelayMillis());
        Set<NodeId> blockedNodes =
                faults.blockedNodes().stream().map(this::parseMember).collect(Collectors.toUnmodifiableSet());
        services.health().injectSyncDelay(syncDelay);
        services.storage().getDiskMonitor().injectFullDisk(faults.diskFull());
        services.rpc().getPeerChannel().injectFaults(blockedNodes, sendDelay);
        services.shards().listPeerChannels().forEach(peerChannel -> peerChannel.injectFaults(blockedNodes, sendDelay));
        return ApiResponse.ofJson(faults);
    }

    private NodeId parseMember(String name) {
        return services.members().getNodeIds().stream()
                .filter(node -> node.toString().equals(name))
                .findFirst()
                .orElseThrow(() -> ApiException.ofInvalidRequest("blocked_nodes must name members: name=" + name));
    }

    private static Duration parseDelay(String name, long delayMillis) {
        if (delayMillis < 0 || delayMillis > MAX_DELAY_MILLIS) {
            throw ApiException.ofInvalidRequest(
                    "%1$s must be in [0, limit]: %1$s=%2$d, limit=%3$d".formatted(name, delayMillis, MAX_DELAY_MILLIS));
        }
        return Duration.ofMillis(delayMillis);
    }

    private ApiResponse setClockOffset(ApiRequest request) {
        requireFaultInjection();
        ClockOffset offset = request.parseJsonBody(ClockOffset.class);
        if (offset.offsetMillis() < -MAX_OFFSET_MILLIS || offset.offsetMillis() > MAX_OFFSET_MILLIS) {
            throw ApiException.ofInvalidRequest("offset_millis must be in [-limit, limit]: offset_millis=%d, limit=%d"
                    .formatted(offset.offsetMillis(), MAX_OFFSET_MILLIS));
        }
        services.clock().setOffset(Duration.ofMillis(offset.offsetMillis()));
        return ApiResponse.ofJson(offset);
    }
}
