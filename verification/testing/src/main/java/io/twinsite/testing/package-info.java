/** JUnit extensions for the tests of all modules. */
package io.twinsite.testing;
