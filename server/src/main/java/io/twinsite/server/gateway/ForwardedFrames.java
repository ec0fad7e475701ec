package io.twinsite.server.gateway;

import io.twinsite.model.Key;
import io.twinsite.model.Site;
import io.twinsite.model.Version;
import io.twinsite.model.VersionVector;
import io.twinsite.partition.api.Condition;
import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.shard.peer.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the shards of a site exchange to forward {@link DocumentCall}s. Responses are grouped anew, as they occur. */
final class ForwardedFrames {
    /** Bounds a frame to about 2 MiB. */
    static final int MAX_ITEM_COUNT = 128;

    /** One shard of another node. */
    record Endpoint(NodeId node, int shardIndex) {}

    record NumberedRequest(long id, Request request) {}

    record NumberedResponse(long id, @Nullable Response response) {}

    record Requests(List<NumberedRequest> items) {}

    record Responses(List<NumberedResponse> items) {}

    private ForwardedFrames() {}

    /** Encodes and decodes the commonest frames once. */
    static void loadCodecs() {
        var put = new Request.Write(Key.of("key"), new Update.Put(0, new byte[0]), Condition.NONE);
        var written = new Response.Written(new Version(1, Site.EAST), 1, new VersionVector(1, 0));
        for (Object frame : List.of(
                new Requests(
                        List.of(new NumberedRequest(0, put), new NumberedRequest(1, Request.Get.ofContent(put.key())))),
                new Responses(List.of(new NumberedResponse(0, written))))) {
            var _ = RpcCodec.decodeValue(RpcCodec.encodeValue(frame), 0, frame.getClass());
        }
    }
}
