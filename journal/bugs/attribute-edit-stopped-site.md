# An attribute edit stopped a whole site

An independent test of the HTTP API set a field of an attribute to 487 digits followed by `e2147483648`, and queued an edit of
another field behind a lock. Each leader that drained the queue halted, again after every restart.

An edit inside an attribute parsed and printed the whole attribute through `BigDecimal`. The printed number was longer than the
original, and the next parse threw `NumberFormatException`. The same conversion turned a neighboring `-0.0` into `0.0` and `1.5e1`
into `15`, which a test of the SDKs noticed.

Attributes are now edited by the body's path editor, which converts no number and keeps every other byte. A stored queue of this
kind drains after the upgrade. An edit that would nest an attribute deeper than 1,000 fails as "value too deep".

Tests: `AttributeTest.appliesQueuedEditBesideNumberWithExtremeExponent` and `keepsOtherBytesOfEditedAttribute`.
