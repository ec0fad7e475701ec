package io.twinsite.tools.local;

import io.twinsite.protocol.config.Address;
import io.twinsite.protocol.config.Member;
import io.twinsite.protocol.config.NodeName;
import io.twinsite.protocol.config.Sites;
import io.twinsite.tools.deploy.Inventory;
import io.twinsite.tools.link.LinkConfig.Route;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Assigns a local cluster's addresses.
 *
 * <p>The sites' port blocks alternate, so adding nodes moves no existing one. Node N listens on 127.0.0.N, because the
 * Couchbase Java SDK keeps only one seed port per host.
 */
record LocalTopology(int basePort, int nodesPerSite) {
    private static final int PORTS_PER_NODE = 5;
    private static final int LINK_PORT_OFFSET = 3;
    private static final int CONTROL_PORT_OFFSET = 4;

    static int countPorts(int nodesPerSite) {
        return nodesPerSite * Sites.NAMES.size() * PORTS_PER_NODE;
    }

    List<NodeName> listNodeNames() {
        return Sites.NAMES.stream()
                .flatMap(site -> IntStream.rangeClosed(1, nodesPerSite).mapToObj(number -> new NodeName(site, number)))
                .toList();
    }

    Inventory.Node createInventoryNode(NodeName name) {
        int blockIndex = (name.number() - 1) * Sites.NAMES.size() + Sites.NAMES.indexOf(name.site());
        int kvPort = basePort + blockIndex * PORTS_PER_NODE;
        String host = "127.0.0." + name.number();
        var linkAddress = new Address(host, kvPort + LINK_PORT_OFFSET);
        return new Inventory.Node(
                name, host, "rack-" + name.number(), host, kvPort, null, null, linkAddress, null, null);
    }

    Address getControlAddress() {
        return new Address(Address.LOOPBACK_HOST, basePort + CONTROL_PORT_OFFSET);
    }

    List<Route> listRoutes() {
        return listNodeNames().stream()
                .map(this::createMember)
                .map(member -> new Route(
                        member.getCrossSiteAddress(),
                        member.getPeerAddress(),
                        member.name().site()))
                .toList();
    }

    List<Address> listLinkAddresses() {
        return Stream.concat(
                        Stream.of(getControlAddress()), listRoutes().stream().map(Route::listenAddress))
                .toList();
    }

    List<Address> listNodeAddresses(NodeName name) {
        Member member = createMember(name);
        return List.of(member.getKvAddress(), member.getHttpAddress(), member.getPeerAddress());
    }

    List<Address> listAllAddresses() {
        Stream<Address> nodeAddresses = listNodeNames().stream().flatMap(name -> listNodeAddresses(name).stream());
        return Stream.concat(nodeAddresses, listLinkAddresses().stream()).toList();
    }

    private Member createMember(NodeName name) {
        return createInventoryNode(name).toMember(true);
    }
}
