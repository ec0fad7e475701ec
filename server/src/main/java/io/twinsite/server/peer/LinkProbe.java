package io.twinsite.server.peer;

import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Detects the end of a cut that drops packets. The kernel repeats a dial's first packet only after a second or more, so
 * while dials to the other site are pending, this opens and closes a further connection at short intervals. Its success
 * closes the older dials, which their owner then repeats. Confined to its event loop.
 */
final class LinkProbe {
    private static final int INTERVAL_MILLIS = 100;
    private static final int TIMEOUT_MILLIS = 900;

    private record Dial(InetSocketAddress address, ChannelFuture connect) {}

    private final EventLoop eventLoop;
    private final BooleanSupplier isSiteConnected;
    private final List<Dial> pendingDials = new ArrayList<>();
    private boolean isScheduled;

    /** No probe is sent while {@code isSiteConnected}, because only single nodes are then unreachable. */
    LinkProbe(EventLoop eventLoop, BooleanSupplier isSiteConnected) {
        this.eventLoop = eventLoop;
        this.isSiteConnected = isSiteConnected;
    }

    void watchDial(InetSocketAddress address, ChannelFuture connect) {
        var dial = new Dial(address, connect);
        pendingDials.add(dial);
        connect.addListener(_ -> eventLoop.execute(() -> pendingDials.remove(dial)));
        if (!isScheduled) {
            scheduleProbe();
        }
    }

    private void scheduleProbe() {
        isScheduled = true;
        var _ = eventLoop.schedule(this::sendProbe, INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void sendProbe() {
        isScheduled = false;
        if (pendingDials.isEmpty() || isSiteConnected.getAsBoolean()) {
            return;
        }
        List<Dial> olderDials = List.copyOf(pendingDials);
        var address = olderDials
                .get(ThreadLocalRandom.current().nextInt(olderDials.size()))
                .address();
        ChannelFuture probe = Sockets.connectSocket(eventLoop, address, TIMEOUT_MILLIS);
        probe.addListener(_ -> {
            if (probe.isSuccess()) {
                var _ = probe.channel().close();
                closeDials(olderDials);
            }
        });
        scheduleProbe();
    }

    private void closeDials(List<Dial> dials) {
        for (Dial dial : dials) {
            if (!dial.connect().isDone()) {
                var _ = dial.connect().channel().close();
            }
        }
    }
}
