package io.twinsite.tools.local;

import io.twinsite.protocol.config.Address;
import io.twinsite.tools.ToolException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.util.List;
import java.util.Optional;

/**
 * A reserved range of free loopback ports for a temporary cluster.
 *
 * <p>The reservation is a listening socket on the range's last port, so it excludes other processes and ends with this
 * one. All ranges lie below the kernel's ephemeral ports.
 */
public final class PortRange implements AutoCloseable {
    public static final int MAX_NODES_PER_SITE = 9;

    private static final int FIRST_PORT = 13_000;
    private static final int END_PORT = 20_000;
    private static final int RANGE_SIZE = 100;

    private final int basePort;
    private final ServerSocket reservation;

    private PortRange(int basePort, ServerSocket reservation) {
        this.basePort = basePort;
        this.reservation = reservation;
    }

    public static PortRange reserve() {
        for (int basePort = FIRST_PORT; basePort < END_PORT; basePort += RANGE_SIZE) {
            Optional<ServerSocket> reservation = tryBind(new Address(Address.LOOPBACK_HOST, basePort + RANGE_SIZE - 1));
            if (reservation.isPresent()) {
                if (new LocalTopology(basePort, MAX_NODES_PER_SITE)
                        .listAllAddresses().stream().allMatch(PortRange::isFree)) {
                    return new PortRange(basePort, reservation.get());
                }
                closeSocket(reservation.get());
            }
        }
        throw new ToolException("no free range of %d ports in [%d, %d)".formatted(RANGE_SIZE, FIRST_PORT, END_PORT));
    }

    static void requireFree(List<Address> addresses) {
        for (Address address : addresses) {
            if (!isFree(address)) {
                throw new ToolException(
                        "port is in use or not permitted: address=%s; choose another --base-port".formatted(address));
            }
        }
    }

    public int getBasePort() {
        return basePort;
    }

    @Override
    public void close() {
        closeSocket(reservation);
    }

    private static boolean isFree(Address address) {
        Optional<ServerSocket> socket = tryBind(address);
        socket.ifPresent(PortRange::closeSocket);
        return socket.isPresent();
    }

    private static Optional<ServerSocket> tryBind(Address address) {
        try {
            return Optional.of(new ServerSocket(
                    address.port(), 1, address.toSocketAddress().getAddress()));
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private static void closeSocket(ServerSocket socket) {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
