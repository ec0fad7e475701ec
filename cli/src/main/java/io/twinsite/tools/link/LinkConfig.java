package io.twinsite.tools.link;

import io.twinsite.protocol.config.Address;
import java.nio.file.Path;
import java.util.List;

/**
 * The link emulator's configuration file.
 *
 * @param credentialsFile holds the admin user, who alone may use the control port
 */
public record LinkConfig(Address controlAddress, Path credentialsFile, LinkConditions conditions, List<Route> routes) {
    /** Forwards connections that the other site opens to {@code listenAddress} to a node of {@code targetSite}. */
    public record Route(Address listenAddress, Address targetAddress, String targetSite) {}
}
