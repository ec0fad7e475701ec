# A restore could not put back the record of a large request

**Found by** an independent review of `backup restore`.

**Symptom.** The server refused a conflict record whose loser is a request with a body above 14 MiB, so the restore failed.

**Cause.** Such a request holds its body in Base64. That exceeded the string length of the validating parser, and, with a large
winner, the route's size limit.

**Fix.** The route validates the request with the API's parser, and its limit allows for the encoding.

**Test.** `ReinsertionRoutesTest`.
