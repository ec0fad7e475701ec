/**
 * The runs that {@code twinsite bench} offers. Each one applies loads and faults through a {@link
 * io.twinsite.bench.scenario.ScenarioRun}, which then checks the history.
 */
package io.twinsite.bench.scenario;
