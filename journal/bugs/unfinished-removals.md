# Removals that never ended

- **Found by** an independent test of the operator's procedures.
- **Symptom.** A removed node kept running and stayed ready. Two concurrent removals at a site of four left both nodes `leaving`.
- **Cause.** Peers dropped the removed node before they sent it the new table. The test for three racks ran only before a change was replicated.
- **Fix.** A leaving node asks its site for the table once a second. A removal repeats the test after a majority has it, and is undone and refused if it fails; both of two concurrent ones can be.
- **Test.** `NodeRemovalIT`.
