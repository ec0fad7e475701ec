package io.twinsite.protocol.http;

import java.nio.charset.StandardCharsets;

/** The document's version and CAS after a write. */
public record WriteResult(
        VersionJson version, @DecimalString long cas) {
    /** Returns what {@link ApiJson#toBytes} would, without its cost on the path of every write. */
    public byte[] toJsonBytes() {
        return ("{\"version\":" + version.toJsonText() + ",\"cas\":\"" + cas + "\"}").getBytes(StandardCharsets.UTF_8);
    }
}
