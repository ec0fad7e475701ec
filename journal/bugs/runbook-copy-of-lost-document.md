# The runbook's copy of a lost document dropped its attributes

**Found by** an independent test of the runbook.

**Symptom.** Following the steps for `data_lost` erased the user attributes of the other site's intact copy.

**Cause.** The steps used `document get` and `document put`, which carry only the body.

**Fix.** They use `export` and `load --overwrite`, which carry flags and user attributes too. Such a write replaces a lost document without reading it, from cluster version 3. The export scans the whole site.

**Test.** `RecordRepairTest.writeWithUserAttributesReplacesLostDocument`.
