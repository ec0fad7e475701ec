/** A black-box check of the documented promises. It shares no code with the product or with its other checkers. */
package io.twinsite.audit;
