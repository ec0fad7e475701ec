package io.twinsite.protocol.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of one key at both sites.
 *
 * @param summary one sentence that says whether the sites agree, and why not
 * @param conflicts the newest records at either site, newest first
 * @param notes what is missing from this explanation
 */
public record Explanation(
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String collection,
        String key,
        int partition,
        String summary,
        List<SiteView> sites,
        List<ConflictJson> conflicts,
        List<String> notes) {
    /**
     * The state of the key at one reachable site.
     *
     * @param leader the node that leads the key's partition
     * @param metadata null if the site holds neither a document nor a tombstone
     * @param writtenAt the version's timestamp as an RFC 3339 time
     * @param lockRemainingMillis 0 if no lock is held
     * @param queuedReplicatedWriteCount those of the queued writes that came from the other site; 0 before release 0.3.0
     */
    public record SiteView(
            String site,
            String leader,
            @Nullable MetadataJson metadata,
            @Nullable String writtenAt,
            long lockRemainingMillis,
            long queuedWriteCount,
            long queuedReplicatedWriteCount) {
        /** Returns the number of queued writes that this site accepted. */
        public long countQueuedLocalWrites() {
            return queuedWriteCount - queuedReplicatedWriteCount;
        }
    }
}
