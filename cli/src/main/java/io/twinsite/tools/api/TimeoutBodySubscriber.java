package io.twinsite.tools.api;

import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Fails a response body once requested data has not arrived for {@code readTimeout}. The JDK's request timeout ends with
 * the headers. A slow consumer requests no data, and so causes no timeout.
 */
final class TimeoutBodySubscriber<T> implements BodySubscriber<T> {
    private final BodySubscriber<T> delegate;
    private final Duration readTimeout;
    private @Nullable Future<?> timer;
    private long requestedCount;
    private long waitStartNanos;
    private boolean isFinished;

    TimeoutBodySubscriber(BodySubscriber<T> delegate, Duration readTimeout) {
        this.delegate = delegate;
        this.readTimeout = readTimeout;
    }

    @Override
    public CompletionStage<T> getBody() {
        return delegate.getBody();
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
        delegate.onSubscribe(new Flow.Subscription() {
            @Override
            public void request(long count) {
                recordRequest(count);
                subscription.request(count);
            }

            @Override
            public void cancel() {
                var _ = markFinished();
                subscription.cancel();
            }
        });
        checkTimeout(subscription);
    }

    @Override
    public void onNext(List<ByteBuffer> buffers) {
        if (recordDelivery()) {
            delegate.onNext(buffers);
        }
    }

    @Override
    public void onError(Throwable failure) {
        if (markFinished()) {
            delegate.onError(failure);
        }
    }

    @Override
    public void onComplete() {
        if (markFinished()) {
            delegate.onComplete();
        }
    }

    private void checkTimeout(Flow.Subscription subscription) {
        synchronized (this) {
            if (isFinished) {
                return;
            }
            long remainingNanos =
                    readTimeout.toNanos() - (requestedCount == 0 ? 0 : System.nanoTime() - waitStartNanos);
            if (remainingNanos > 0) {
                timer = ForkJoinPool.commonPool()
                        .schedule(() -> checkTimeout(subscription), remainingNanos, TimeUnit.NANOSECONDS);
                return;
            }
            isFinished = true;
        }
        delegate.onError(new HttpTimeoutException("the node sent no data: read_timeout_ms=" + readTimeout.toMillis()));
        subscription.cancel();
    }

    private synchronized void recordRequest(long count) {
        if (requestedCount == 0) {
            waitStartNanos = System.nanoTime();
        }
        requestedCount += Math.min(count, Long.MAX_VALUE - requestedCount);
    }

    private synchronized boolean recordDelivery() {
        requestedCount--;
        waitStartNanos = System.nanoTime();
        return !isFinished;
    }

    /** Returns whether this call finished the body. */
    private synchronized boolean markFinished() {
        if (timer != null) {
            timer.cancel(false);
        }
        boolean wasFinished = isFinished;
        isFinished = true;
        return !wasFinished;
    }
}
