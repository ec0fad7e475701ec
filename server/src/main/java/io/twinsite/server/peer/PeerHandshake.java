package io.twinsite.server.peer;

import io.twinsite.model.ByteReader;
import io.twinsite.model.ByteWriter;
import io.twinsite.model.ClusterVersion;
import io.twinsite.model.MalformedDataException;
import io.twinsite.model.ShardId;
import io.twinsite.protocol.kv.ScramKeys;
import io.twinsite.shard.peer.NodeId;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One side of the mutual challenge-response that authenticates a peer connection.
 *
 * <p>Both sides send a greeting with a nonce. The dialer then sends an HMAC of both greetings under the peer secret,
 * and the acceptor answers with its own only after verifying it.
 */
final class PeerHandshake {
    private static final int NONCE_BYTES = 16;
    private static final String SHARD_COUNT_PREFIX = " shard_count=";
    private static final Pattern SETTINGS = Pattern.compile("(.*)" + SHARD_COUNT_PREFIX + "(\\d{1,2})", Pattern.DOTALL);
    private static final SecureRandom RANDOM = new SecureRandom();

    private final PeerIdentity identity;
    private final @Nullable NodeId dialedPeer;
    private final Consumer<byte[]> sender;
    private final byte[] localGreeting;
    private byte @Nullable [] remoteGreeting;
    private int peerVersion;
    private ShardId peerShard;
    private long peerProcessId;

    /** {@code dialedPeer} is null on the accepting side. {@code shardIndex} is 0 on the RPC channel. */
    PeerHandshake(PeerIdentity identity, int shardIndex, @Nullable NodeId dialedPeer, Consumer<byte[]> sender) {
        this.identity = identity;
        this.dialedPeer = dialedPeer;
        this.sender = sender;
        this.peerShard = new ShardId(shardIndex, identity.shardCount());
        byte[] nonce = new byte[NONCE_BYTES];
        RANDOM.nextBytes(nonce);
        var writer = new ByteWriter();
        identity.self().writeTo(writer);
        writer.writeString(formatSettings());
        writer.writeBytes(nonce);
        writer.writeByte(ClusterVersion.LATEST);
        writer.writeByte(shardIndex);
        writer.writeLong(identity.processes().getLocalProcessId());
        localGreeting = writer.toByteArray();
    }

    /** Returns the highest cluster version that the authenticated peer can read. */
    int getPeerVersion() {
        return peerVersion;
    }

    ShardId getPeerShard() {
        return peerShard;
    }

    long getPeerProcessId() {
        return peerProcessId;
    }

    void sendGreeting() {
        sender.accept(localGreeting);
    }

    /** Returns the authenticated peer, or null while the handshake continues. */
    @Nullable
    NodeId receiveMessage(byte[] message) {
        boolean isDialer = dialedPeer != null;
        if (remoteGreeting == null) {
            remoteGreeting = message;
            if (isDialer) {
                sender.accept(computeProof(true, localGreeting, message));
            }
            return null;
        }
        if (!MessageDigest.isEqual(message, computeProof(!isDialer, remoteGreeting, localGreeting))) {
            throw new MalformedDataException("peer authentication failed: peer_secret differs");
        }
        if (!isDialer) {
            sender.accept(computeProof(false, localGreeting, remoteGreeting));
        }
        return validateGreeting(new ByteReader(remoteGreeting));
    }

    private NodeId validateGreeting(ByteReader greeting) {
        NodeId peer = NodeId.readFrom(greeting);
        String peerSettings = greeting.readString();
        Matcher settings = SETTINGS.matcher(peerSettings);
        if (!settings.matches() || !settings.group(1).equals(identity.clusterSettings())) {
            throw new MalformedDataException("cluster settings differ: %s has [%s], %s has [%s]"
                    .formatted(peer, peerSettings, identity.self(), formatSettings()));
        }
        if (peer.equals(identity.self()) || (dialedPeer != null && !dialedPeer.equals(peer))) {
            throw new MalformedDataException("unexpected peer: name=%s, dialed_name=%s".formatted(peer, dialedPeer));
        }
        peerVersion = readVersionAfterSettings(greeting);
        requireCompatibleRelease(peer);
        peerShard = readShard(greeting, Integer.parseInt(settings.group(2)));
        peerProcessId = greeting.readLong();
        return peer;
    }

    /** Returns the highest cluster version that the sender of {@code message}, a greeting, claims to read. */
    static int readSupportedVersion(byte[] message) {
        var greeting = new ByteReader(message);
        var _ = NodeId.readFrom(greeting);
        var _ = greeting.readString();
        return readVersionAfterSettings(greeting);
    }

    private static int readVersionAfterSettings(ByteReader greeting) {
        greeting.readBytes();
        // The greeting of releases 0.1.0 and 0.1.1 ends with the nonce.
        return greeting.hasRemaining() ? greeting.readByte() : 1;
    }

    private void requireCompatibleRelease(NodeId peer) {
        int activeVersion = identity.clusterVersion().getActiveVersion();
        if (peerVersion < activeVersion) {
            throw new MalformedDataException(
                    "the peer must be upgraded: name=%s, supported_version=%d, cluster_version=%d"
                            .formatted(peer, peerVersion, activeVersion));
        }
        if (peer.site() == identity.self().site() && peerVersion != ClusterVersion.LATEST) {
            throw new MalformedDataException(
                    "all nodes of a site must run one release: %s has supported_version=%d, %s has supported_version=%d"
                            .formatted(peer, peerVersion, identity.self(), ClusterVersion.LATEST));
        }
    }

    private static ShardId readShard(ByteReader greeting, int shardCount) {
        int shardIndex = greeting.readByte();
        if (shardIndex >= shardCount) {
            throw new MalformedDataException("shard_index must be below shard_count: shard_index=%d, shard_count=%d"
                    .formatted(shardIndex, shardCount));
        }
        return new ShardId(shardIndex, shardCount);
    }

    private String formatSettings() {
        return identity.clusterSettings() + SHARD_COUNT_PREFIX + identity.shardCount();
    }

    private byte[] computeProof(boolean isDialer, byte[] proverGreeting, byte[] verifierGreeting) {
        var hex = HexFormat.of();
        String transcript = isDialer + "," + hex.formatHex(proverGreeting) + "," + hex.formatHex(verifierGreeting);
        return ScramKeys.computeHmac(identity.secret(), transcript);
    }
}
