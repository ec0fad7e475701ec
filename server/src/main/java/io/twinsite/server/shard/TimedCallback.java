package io.twinsite.server.shard;

import io.twinsite.partition.api.Request;
import io.twinsite.partition.api.Response;
import io.twinsite.partition.api.Update;
import io.twinsite.server.shard.ShardLatencies.Stage;
import io.twinsite.shard.admission.RequestCallback;
import org.jspecify.annotations.Nullable;

/** A request's callback that carries the times of its stages, so that timing allocates no object of its own. */
public abstract class TimedCallback implements RequestCallback {
    private final long creationNanos = System.nanoTime();
    private final @Nullable Stage requestStage;
    private @Nullable ShardLatencies latencies;
    private long arrivalNanos;
    private long loadEndNanos;
    private boolean isStarted;

    protected TimedCallback(Request request) {
        requestStage = switch (request) {
            case Request.Get _ -> Stage.READ_REQUEST;
            case Request.Write write ->
                write.update() instanceof Update.Edit ? Stage.EDIT_REQUEST : Stage.WRITE_REQUEST;
            default -> null;
        };
    }

    protected abstract void handleResponse(Response response);

    @Override
    public final void accept(Response response) {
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
        handleResponse(response);
    }

    void recordArrival(ShardLatencies shardLatencies) {
        latencies = shardLatencies;
        arrivalNanos = readStageClock();
    }

    @Override
    public final void onExecutionStarted() {
        isStarted = true;
        loadEndNanos = readStageClock();
    }

    private long readStageClock() {
        return requestStage == Stage.WRITE_REQUEST ? System.nanoTime() : 0;
    }
}
