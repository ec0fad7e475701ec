package io.twinsite.server.status;

import io.twinsite.protocol.http.Alert.Cause;
import java.util.concurrent.TimeUnit;

/** The alerts about disks that are full or will be. */
final class DiskAlerts {
    private static final double MIN_FREE_DISK_FRACTION = 0.05;
    private static final long DISK_WARNING_SECONDS = TimeUnit.DAYS.toSeconds(1);

    private DiskAlerts() {}

    static boolean isDiskFull(NodeReport node) {
        return node.resources().disk().full();
    }

    static void addAlerts(SiteReport site, SiteAlerts alerts) {
        for (NodeReport node : site.getNodeReports()) {
            NodeReport.Resources resources = node.resources();
            NodeReport.DiskState disk = resources.disk();
            if (disk.full()) {
                alerts.addAlert(
                        Cause.DISK_FULL,
                        "the disk of %s is full: free_bytes=%d, reserve_bytes=%d"
                                .formatted(node.node(), resources.diskFreeBytes(), disk.reserveBytes()));
            } else if (disk.secondsUntilFull() != null && disk.secondsUntilFull() < DISK_WARNING_SECONDS) {
                alerts.addAlert(
                        Cause.DISK_LOW,
                        "the disk of %s is filling: remaining_seconds=%d, free_bytes=%d"
                                .formatted(node.node(), disk.secondsUntilFull(), resources.diskFreeBytes()));
            } else if (resources.diskFreeBytes() < resources.diskTotalBytes() * MIN_FREE_DISK_FRACTION) {
                alerts.addAlert(
                        Cause.DISK_LOW,
                        "the disk of %s is nearly full: free_bytes=%d, total_bytes=%d"
                                .formatted(node.node(), resources.diskFreeBytes(), resources.diskTotalBytes()));
            }
        }
    }
}
