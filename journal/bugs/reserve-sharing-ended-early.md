# A full site stopped sharing its reserve in the middle of a catch-up

**Found by** `BothSitesFullTest.deletesAtOneSiteResumeBothSitesOverFastLink`, after a change of its schedules.

**Symptom.** Both sites were full. After deletes at one, the other took part of its backlog and then refused the rest, with the deletes.

**Cause.** The site's own backlog drained first. It was not full for a moment, which ended the sharing of its reserve.

**Fix.** The sharing ends once no node has been full for 10 s.

**Test.** That test, unchanged.
