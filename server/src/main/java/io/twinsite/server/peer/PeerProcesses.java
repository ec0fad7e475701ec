package io.twinsite.server.peer;

import io.twinsite.model.MalformedDataException;
import io.twinsite.shard.peer.NodeId;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Admits one process at a time under each node name, on all of a node's channels. Raft counts a node as one voter, so
 * two processes that took turns would each vote without the entries that the other has acknowledged. At the other
 * site, they would close each other's connections. Thread-safe.
 */
public final class PeerProcesses {

    private final long localProcessId = new SecureRandom().nextLong(1, Long.MAX_VALUE);
    private final Map<NodeId, AdmittedProcess> admittedProcesses = new HashMap<>();
    private final Set<Long> replacedProcessIds = new HashSet<>();

    /** Each element of {@code connections} closes one open connection. */
    private record AdmittedProcess(long processId, Set<Runnable> connections) {}

    long getLocalProcessId() {
        return localProcessId;
    }

    /**
     * Registers an authenticated connection, and returns the action that must follow its end. A process replaces one that
     * is still connected only if {@code isDialed}, which shows that it has the node's address. A replaced
     * process can return unless {@code isVoter}, which holds for the nodes of this site.
     *
     * @throws MalformedDataException if the connection is refused
     */
    synchronized Runnable admitConnection(
            NodeId peer, long processId, boolean isDialed, boolean isVoter, Runnable closer) {
        if (replacedProcessIds.contains(processId)) {
            throw new MalformedDataException(
                    "another process has since run under the peer's name; stop or restart this one: name=" + peer);
        }
        AdmittedProcess previous = admittedProcesses.get(peer);
        if (previous != null && previous.processId() != processId) {
            if (!isDialed && !previous.connections().isEmpty()) {
                throw new MalformedDataException("another process is connected under the peer's name: name=" + peer);
            }
            if (isVoter) {
                replacedProcessIds.add(previous.processId());
            }
            admittedProcesses.remove(peer);
            previous.connections().forEach(Runnable::run);
        }
        var process = admittedProcesses.computeIfAbsent(peer, _ -> new AdmittedProcess(processId, new HashSet<>()));
        process.connections().add(closer);
        return () -> removeConnection(process, closer);
    }

    private synchronized void removeConnection(AdmittedProcess process, Runnable closer) {
        process.connections().remove(closer);
    }
}
