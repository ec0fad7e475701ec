package io.twinsite.protocol.http;

import java.util.List;
import java.util.Objects;

/**
 * The faults that a node emulates until it restarts.
 *
 * @param syncDelayMillis lengthens each sync of its log
 * @param sendDelayMillis delays what it sends to other nodes
 * @param blockedNodes the nodes to which what it sends is silently lost
 * @param diskFull whether it treats its free space as below the reserve
 */
public record NodeFaults(long syncDelayMillis, long sendDelayMillis, List<String> blockedNodes, boolean diskFull) {
    public static final NodeFaults NONE = new NodeFaults(0, 0, List.of(), false);

    public NodeFaults {
        blockedNodes = Objects.requireNonNullElse(blockedNodes, List.of());
    }
}
