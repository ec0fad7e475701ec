/** Presents the HTTP API's results as text for an operator. */
package io.twinsite.tools.report;
