package io.twinsite.tools.backup;

/** The documents of backup {@code backupId} of which a site with another history has neither a version nor a tombstone. */
record MissingDocuments(int backupId, RestoreReport.KeySample keys) {
    String formatMessage() {
        return "the site has lost documents that backup %d holds: document_count=%d, first_keys=%s"
                .formatted(backupId, keys.count(), keys.firstKeys());
    }
}
