# `cluster drain` waited without a reason

- **Found by** a review of the operator's tools.
- **Symptom.** With two nodes of three drained, the drain of the third printed its unchanged counts indefinitely.
- **Cause.** No other replica could take its leaderships, and the progress line knew only the reasons of a removal.
- **Fix.** The line says what a handover needs, and names the nodes that are drained, leaving or unreachable.
- **Test.** `PlacementsTest`.
