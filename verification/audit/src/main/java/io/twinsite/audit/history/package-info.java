/** What clients sent and received during an audit. All times are nanoseconds on the audit's monotonic clock. */
package io.twinsite.audit.history;
