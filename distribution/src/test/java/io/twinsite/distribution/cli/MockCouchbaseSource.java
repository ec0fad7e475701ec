package io.twinsite.distribution.cli;

import static io.twinsite.protocol.kv.KvFrame.NO_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.twinsite.model.MapRevision;
import io.twinsite.protocol.kv.ClusterMap;
import io.twinsite.protocol.kv.KvFrame;
import io.twinsite.protocol.kv.KvHeader;
import io.twinsite.protocol.kv.KvMagic;
import io.twinsite.protocol.kv.KvOpcode;
import io.twinsite.protocol.kv.KvStatus;
import io.twinsite.protocol.kv.ScramKeys;
import io.twinsite.protocol.kv.ScramMessages;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A DCP producer of one partition that differs from a Twinsite site as Couchbase does: every change has a new CAS and a
 * small revision, and a failover can lose changes. It omits a change that a later one has replaced.
 */
final class MockCouchbaseSource implements AutoCloseable {
    static final String PASSWORD = "secret";

    private static final int GET_SEQUENCES = 0x48;
    private static final int CLOSE_STREAM = 0x52;
    private static final int REQUEST_STREAM = 0x53;
    private static final int SNAPSHOT_MARKER = 0x56;
    private static final int MUTATION = 0x57;
    private static final int EXPIRATION = 0x59;
    private static final int ACKNOWLEDGE_BUFFER = 0x5d;
    private static final String MANIFEST = """
            {"uid":"0","scopes":[{"name":"_default","uid":"0","collections":[{"name":"_default","uid":"0"}]}]}""";

    private final ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());

    /** The change at index i has sequence i + 1. */
    private final List<Change> changes = new ArrayList<>();

    private Duration clockOffset = Duration.ofMinutes(-1);
    private long branchId = 1;
    private long branchStart;
    private boolean delaysRollbacks;
    private @Nullable Socket streamSocket;
    private int streamOpaque;

    private record Change(int opcode, String key, long cas, int datatype, byte[] value) {}

    MockCouchbaseSource() throws IOException {
        Thread.ofVirtual().start(this::acceptConnections);
    }

    String getConnectionString() {
        return "couchbase://127.0.0.1:" + server.getLocalPort();
    }

    /** Changes precede all of the target's writes until this call, and follow its earlier ones afterward. */
    synchronized void advanceClock() {
        clockOffset = Duration.ofSeconds(1);
    }

    /** Returns the CAS. */
    synchronized long writeDocument(String key, String body) {
        long cas = issueCas();
        addChange(new Change(MUTATION, key, cas, KvFrame.DATATYPE_RAW, body.getBytes(UTF_8)));
        return cas;
    }

    /** Rewrites the attributes as Sync Gateway does, after the write with {@code writeCas}. Returns the CAS. */
    synchronized long importDocument(String key, String body, long writeCas) {
        long cas = issueCas();
        writeWithImportAttribute(key, body, cas, cas, writeCas);
        return cas;
    }

    /** Writes the body, and keeps the attribute of an earlier import. */
    synchronized void writeImportedDocument(String key, String body, long importCas, long writeCas) {
        writeWithImportAttribute(key, body, issueCas(), importCas, writeCas);
    }

    synchronized void expireDocument(String key) {
        addChange(new Change(EXPIRATION, key, issueCas(), KvFrame.DATATYPE_RAW, NO_BYTES));
    }

    /** Loses the last change, and closes the stream's connection. */
    synchronized void failOver() throws IOException {
        changes.removeLast();
        branchId++;
        branchStart = changes.size();
        if (streamSocket != null) {
            streamSocket.close();
            streamSocket = null;
        }
    }

    /** Redirects the requests that need a rollback, so that the client repeats them. */
    synchronized void delayRollbacks() {
        delaysRollbacks = true;
    }

    @Override
    public void close() throws IOException {
        server.close();
    }

    private long issueCas() {
        long nowNanos = ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now().plus(clockOffset));
        return changes.isEmpty()
                ? nowNanos
                : Math.max(nowNanos, changes.getLast().cas() + 1);
    }

    private void writeWithImportAttribute(String key, String body, long cas, long importCas, long writeCas) {
        byte[] pair = "_mou\0{\"cas\":\"0x%016x\",\"pCas\":\"0x%016x\",\"pRev\":1}\0"
                .formatted(Long.reverseBytes(importCas), Long.reverseBytes(writeCas))
                .getBytes(UTF_8);
        byte[] value = ByteBuffer.allocate(2 * Integer.BYTES + pair.length + body.length())
                .putInt(Integer.BYTES + pair.length)
                .putInt(pair.length)
                .put(pair)
                .put(body.getBytes(UTF_8))
                .array();
        addChange(new Change(MUTATION, key, cas, KvFrame.DATATYPE_ATTRIBUTES, value));
    }

    private void addChange(Change change) {
        changes.add(change);
        sendChanges(changes.size() - 1);
    }

    private void sendChanges(int startSequence) {
        Socket socket = streamSocket;
        if (socket == null || startSequence == changes.size()) {
            return;
        }
        byte[] marker = ByteBuffer.allocate(20)
                .putLong(startSequence)
                .putLong(changes.size())
                .putInt(1)
                .array();
        sendFrame(socket, KvFrame.createRequest(SNAPSHOT_MARKER, 0, streamOpaque, 0, marker, NO_BYTES, NO_BYTES));
        for (int sequence = startSequence + 1; sequence <= changes.size(); sequence++) {
            Change change = changes.get(sequence - 1);
            if (changes.stream().skip(sequence).anyMatch(later -> later.key().equals(change.key()))) {
                continue;
            }
            byte[] extras = ByteBuffer.allocate(change.opcode() == MUTATION ? 31 : 20)
                    .putLong(sequence)
                    .putLong(sequence)
                    .array();
            // The key starts with the ID of the default collection.
            byte[] key = ('\0' + change.key()).getBytes(UTF_8);
            sendFrame(
                    socket,
                    new KvFrame(
                            KvMagic.REQUEST,
                            change.opcode(),
                            change.datatype(),
                            0,
                            streamOpaque,
                            change.cas(),
                            NO_BYTES,
                            extras,
                            key,
                            change.value()));
        }
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket socket = server.accept();
                Thread.ofVirtual().start(() -> serveConnection(socket));
            }
        } catch (IOException _) {
            // The server is closed.
        }
    }

    private void serveConnection(Socket socket) {
        try (socket) {
            InputStream input = socket.getInputStream();
            var scramMessages = new StringBuilder();
            while (true) {
                byte[] head = input.readNBytes(KvHeader.SIZE_BYTES);
                if (head.length < KvHeader.SIZE_BYTES) {
                    return;
                }
                KvHeader header = KvHeader.peekFrom(Unpooled.wrappedBuffer(head));
                byte[] extras = input.readNBytes(header.extrasLength());
                input.skipNBytes(header.keyLength());
                answerRequest(socket, header, extras, input.readNBytes((int) header.valueLength()), scramMessages);
            }
        } catch (IOException _) {
            // The client has exited, or a failover has closed the connection.
        }
    }

    private synchronized void answerRequest(
            Socket socket, KvHeader header, byte[] extras, byte[] value, StringBuilder scramMessages) {
        switch (header.opcode()) {
            case ACKNOWLEDGE_BUFFER -> {}
            case KvOpcode.SASL_AUTH -> {
                String clientFirst = new String(value, UTF_8).substring("n,,".length());
                String challenge = "r=%sserver,s=AAAA,i=16".formatted(ScramMessages.getAttribute(clientFirst, 'r'));
                scramMessages.append(clientFirst).append(',').append(challenge).append(',');
                sendResponse(socket, header, KvStatus.AUTH_CONTINUE, challenge.getBytes(UTF_8));
            }
            case KvOpcode.SASL_STEP -> {
                String clientFinal = new String(value, UTF_8);
                String message = scramMessages + clientFinal.substring(0, clientFinal.lastIndexOf(",p="));
                String signature = new ScramKeys(PASSWORD, new byte[3], 16).computeServerSignature(message);
                sendResponse(socket, header, KvStatus.SUCCESS, ("v=" + signature).getBytes(UTF_8));
            }
            case REQUEST_STREAM -> openStream(socket, header, ByteBuffer.wrap(extras));
            case CLOSE_STREAM -> sendResponse(socket, header, KvStatus.NOT_FOUND, NO_BYTES);
            default -> sendResponse(socket, header, KvStatus.SUCCESS, answerQuery(header.opcode(), value));
        }
    }

    private byte[] answerQuery(int opcode, byte[] value) {
        var node = new ClusterMap.Node("127.0.0.1", server.getLocalPort(), server.getLocalPort());
        return switch (opcode) {
            case KvOpcode.SASL_LIST_MECHANISMS -> ScramKeys.MECHANISM.getBytes(UTF_8);
            case KvOpcode.VERSION -> "7.6.6".getBytes(UTF_8);
            case KvOpcode.HELLO -> value;
            case KvOpcode.GET_COLLECTION_MANIFEST -> MANIFEST.getBytes(UTF_8);
            case KvOpcode.GET_CLUSTER_CONFIG ->
                new ClusterMap(new MapRevision(1, 1), false, List.of(node), List.of(), new int[1])
                        .encodeBucketConfig("shipments");
            case GET_SEQUENCES ->
                ByteBuffer.allocate(10)
                        .putShort((short) 0)
                        .putLong(changes.size())
                        .array();
            default -> NO_BYTES;
        };
    }

    private void openStream(Socket socket, KvHeader header, ByteBuffer extras) {
        long startSequence = extras.getLong(8);
        if (extras.getLong(24) != branchId && startSequence > branchStart) {
            if (delaysRollbacks) {
                sendResponse(socket, header, KvStatus.NOT_MY_PARTITION, NO_BYTES);
            } else {
                sendResponse(
                        socket,
                        header,
                        KvStatus.ROLLBACK,
                        ByteBuffer.allocate(8).putLong(branchStart).array());
            }
            return;
        }
        sendResponse(
                socket,
                header,
                KvStatus.SUCCESS,
                ByteBuffer.allocate(16).putLong(branchId).putLong(branchStart).array());
        streamSocket = socket;
        streamOpaque = header.opaque();
        sendChanges((int) startSequence);
    }

    private static void sendResponse(Socket socket, KvHeader request, int status, byte[] value) {
        sendFrame(
                socket,
                new KvFrame(
                        KvMagic.RESPONSE,
                        request.opcode(),
                        KvFrame.DATATYPE_RAW,
                        status,
                        request.opaque(),
                        0,
                        NO_BYTES,
                        NO_BYTES,
                        NO_BYTES,
                        value));
    }

    private static void sendFrame(Socket socket, KvFrame frame) {
        var buffer = Unpooled.buffer();
        frame.writeTo(buffer);
        try {
            socket.getOutputStream().write(ByteBufUtil.getBytes(buffer));
        } catch (IOException _) {
            // The client has exited, and its next run requests the change again.
        }
    }
}
