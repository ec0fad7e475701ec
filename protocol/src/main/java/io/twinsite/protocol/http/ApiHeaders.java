package io.twinsite.protocol.http;

/** The header names and values that the HTTP API adds to the standard ones. */
public final class ApiHeaders {
    public static final String LOCK_TOKEN = "Lock-Token";

    /** The KV protocol's 32 flag bits as an unsigned decimal. */
    public static final String DOCUMENT_FLAGS = "Document-Flags";

    /** The expiry time of a document that has one, in RFC 3339 form. */
    public static final String EXPIRES_AT = "Document-Expires-At";

    /** With {@code true}, a node that does not lead the partition refuses a content write instead of forwarding it. */
    public static final String LEADER_ONLY = "Leader-Only";

    /** The fence of a content write, in unsigned decimal, as the KV port has issued it. */
    public static final String WRITE_FENCE = "Write-Fence";

    public static final String PREFER = "Prefer";
    public static final String PREFERENCE_APPLIED = "Preference-Applied";
    public static final String RESPOND_ASYNC = "respond-async";

    public static final String JSON_TYPE = "application/json";
    public static final String JSON_LINES_TYPE = "application/jsonl";
    public static final String PROBLEM_TYPE = "application/problem+json";

    private ApiHeaders() {}
}
