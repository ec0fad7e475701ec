package io.twinsite.server.shard;

import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.server.shard.ShardLatencies.Stage;
import io.twinsite.shard.admission.RequestCallback;
import org.jspecify.annotations.Nullable;

/** A request's callback that carries the times of its stages, so that timing allocates no object of its own. */
public abstract class TimedCallback implements RequestCallback {
    private long creationNanos;
    private @Nullable Stage requestStage;
    private @Nullable ShardLatencies latencies;
    private long arrivalNanos;
    private long loadEndNanos;
    private boolean isStarted;

    /** Starts the next request, which was read at the {@link System#nanoTime} {@code readNanos}. */
    protected final void startTiming(@Nullable Stage stage, long readNanos) {
        requestStage = stage;
        creationNanos = readNanos;
        isStarted = false;
    }

    /** Returns the stage that times all of {@code request}, or null if it is not timed. */
    public static @Nullable Stage selectStage(Request request) {
        return switch (request) {
            case Request.Get _ -> Stage.READ_REQUEST;
            case Request.Write write ->
                write.update() instanceof Update.Edit ? Stage.EDIT_REQUEST : Stage.WRITE_REQUEST;
            default -> null;
        };
    }

    protected final long getReadNanos() {
        return creationNanos;
    }

    protected abstract void handleResponse(Response response);

    @Override
    public final void accept(Response response) {
        recordLatencies();
        handleResponse(response);
    }

    /** Ends the timing of the request. */
    protected final void recordLatencies() {
        if (latencies != null && requestStage != null) {
            long nowNanos = System.nanoTime();
            latencies.recordNanos(requestStage, nowNanos - creationNanos);
            if (requestStage == Stage.WRITE_REQUEST) {
                if (!isStarted) {
                    loadEndNanos = nowNanos;
                }
                latencies.recordNanos(Stage.WRITE_QUEUE, arrivalNanos - creationNanos);
                latencies.recordNanos(Stage.WRITE_LOAD, loadEndNanos - arrivalNanos);
                latencies.recordNanos(Stage.WRITE_COMMIT, nowNanos - loadEndNanos);
            }
        }
    }

    void recordArrival(ShardLatencies shardLatencies, long nowNanos) {
        latencies = shardLatencies;
        arrivalNanos = nowNanos;
    }

    @Override
    public final void onExecutionStarted() {
        isStarted = true;
        loadEndNanos = requestStage == Stage.WRITE_REQUEST ? System.nanoTime() : 0;
    }

    @Override
    public final void onExecutedOnArrival() {
        isStarted = true;
        loadEndNanos = arrivalNanos;
    }
}
