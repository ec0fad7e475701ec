package io.twinsite.bench.load;

import io.twinsite.bench.history.Operation;
import io.twinsite.tools.kv.ServerTimes;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** An operation's callback that asks the node for its times, which exclude the delays of a slow client or network. */
record TimedCallback(BiConsumer<Operation, ServerTimes> listener) implements Consumer<Operation> {
    /** Returns the bounds for a request whose node has reported no times. */
    static ServerTimes createClientTimes(long sendNanos, long receiveNanos) {
        return new ServerTimes(sendNanos, receiveNanos, receiveNanos - sendNanos);
    }

    @Override
    public void accept(Operation operation) {
        listener.accept(operation, createClientTimes(operation.startNanos(), operation.endNanos()));
    }
}
