package io.twinsite.protocol.config;

import org.jspecify.annotations.Nullable;

/**
 * One node of either site and the addresses at which others reach it.
 *
 * @param rack failure domain; no two replicas of a partition share one
 * @param linkAddress what the other site dials instead of the peer address, such as a gateway or the link emulator
 * @param initial whether the node belongs to the set that fixes its site's first placement
 */
public record Member(
        NodeName name,
        String host,
        int kvPort,
        int httpPort,
        int peerPort,
        String rack,
        @Nullable Address linkAddress,
        boolean initial) {

    public Member {
        Validation.requirePort("kv_port", kvPort);
        Validation.requirePort("http_port", httpPort);
        Validation.requirePort("peer_port", peerPort);
    }

    public Member withAddressesOf(Member other) {
        return new Member(
                name, other.host, other.kvPort, other.httpPort, other.peerPort, rack, other.linkAddress, initial);
    }

    public Member withLinkAddress(Address address) {
        return new Member(name, host, kvPort, httpPort, peerPort, rack, address, initial);
    }

    public Address getKvAddress() {
        return new Address(host, kvPort);
    }

    public Address getHttpAddress() {
        return new Address(host, httpPort);
    }

    /** Returns the address that nodes of the same site dial. */
    public Address getPeerAddress() {
        return new Address(host, peerPort);
    }

    /** Returns the address that nodes of the other site dial. */
    public Address getCrossSiteAddress() {
        return linkAddress == null ? getPeerAddress() : linkAddress;
    }
}
