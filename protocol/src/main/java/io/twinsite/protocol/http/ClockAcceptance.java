package io.twinsite.protocol.http;

/** The answer to {@link ApiPaths#SITE_ACCEPT_TIME}: the largest step that a node's running time made. */
public record ClockAcceptance(String site, long stepMillis) {}
