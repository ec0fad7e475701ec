package io.twinsite.tools.migrate;

import com.couchbase.client.core.deps.io.netty.buffer.ByteBuf;
import com.couchbase.client.core.deps.io.netty.channel.ChannelHandlerContext;
import com.couchbase.client.core.deps.io.netty.channel.ChannelInboundHandlerAdapter;
import com.couchbase.client.core.deps.io.netty.channel.ChannelPipeline;
import com.couchbase.client.dcp.PasswordAuthenticator;
import com.couchbase.client.dcp.StaticCredentialsProvider;
import com.couchbase.client.dcp.message.MessageUtil;
import io.twinsite.protocol.kv.KvMagic;
import io.twinsite.protocol.kv.KvStatus;
import java.util.concurrent.CompletableFuture;
import reactor.core.publisher.Mono;

/** Logs in to the source, and reports a refusal, which the DCP client only logs before it connects again. */
final class SourceAuthenticator extends PasswordAuthenticator {
    private final CompletableFuture<String> refusal = new CompletableFuture<>();

    SourceAuthenticator(MigrationSettings.Source source) {
        super(new StaticCredentialsProvider(source.username(), source.password()));
    }

    /** Emits the cause of the first refusal. */
    Mono<String> getRefusal() {
        return Mono.fromFuture(refusal);
    }

    @Override
    public void authKeyValueConnection(ChannelPipeline pipeline) {
        pipeline.addLast(new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                if (message instanceof ByteBuf frame && frame.getUnsignedByte(0) == KvMagic.RESPONSE) {
                    recordStatus(MessageUtil.getResponseStatus(frame).code());
                }
                context.fireChannelRead(message);
            }
        });
        super.authKeyValueConnection(pipeline);
    }

    private void recordStatus(int status) {
        if (status == KvStatus.AUTH_ERROR) {
            refusal.complete("the source refused the username or the password");
        } else if (status == KvStatus.NO_ACCESS) {
            refusal.complete("the source has no such bucket, or the user may not read it through DCP");
        }
    }
}
