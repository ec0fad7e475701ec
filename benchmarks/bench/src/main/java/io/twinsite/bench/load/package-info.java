/**
 * Sends the workload and measures it. Each {@link io.twinsite.bench.load.Worker} is one event loop with its own
 * connections to both sites; the classes that take a worker are confined to that loop.
 */
package io.twinsite.bench.load;
