/**
 * Stands in for the customer's import process: it follows a site's change feed and rewrites each changed document
 * with its own metadata, under CAS.
 */
package io.twinsite.tools.importer;
