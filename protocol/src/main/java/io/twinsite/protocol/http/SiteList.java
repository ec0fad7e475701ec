package io.twinsite.protocol.http;

import io.twinsite.protocol.config.ClusterFile.SiteEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The client addresses of every node.
 *
 * @param localSite the site of the node that answered
 * @param bucket null before release 0.4.0
 */
public record SiteList(String localSite, @Nullable String bucket, List<SiteEntry> sites) {}
