# An attribute broke the conflict feed and export

Independent tests of the HTTP API and the SDKs put a pretty-printed or deeply nested attribute into a conflict record. The
export had invalid lines, and `conflicts follow` stopped at that record after every restart.

The server embedded the stored text with its line breaks, and the command line parsed it into a tree under the store's own
depth limit. Conflict records and salvage files now show those characters as spaces. The command line leaves room for the
envelope, and copies an attribute's tokens, so that it rewrites no number and drops no duplicate name.

Tests: `ApiJsonTest`, `DocumentCommandsIT.followsAndExportsAttributeWithLineBreaks`.
