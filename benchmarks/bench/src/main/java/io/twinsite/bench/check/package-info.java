/**
 * Checks a recorded history against the promises, one key at a time. It shares no decision logic with the servers.
 * docs/bench.md states what a pass proves.
 */
package io.twinsite.bench.check;
