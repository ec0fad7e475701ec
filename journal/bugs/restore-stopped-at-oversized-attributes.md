# One document's attributes stopped a restore

**Found by** a review of the restore's failure paths. A document's user attributes in the backup, together with the local
attributes that it had gained since, exceeded 64 KiB. Every run stopped at that document, and never reached the later ones.

**Cause.** Any refusal other than a failed condition ended the restore.

**Fix.** The restore leaves such a document, continues, names it at the end and exits with 1.

**Test.** `BackupIT.restoreContinuesAfterDocumentWithOversizedAttributes`.
