# A test's volume resize raced with the node

- **Found by** a CI run, once.
- **Symptom.** `FullDiskIT` failed in its setup: `mount` rejected the new size of a tmpfs.
- **Cause.** The test read the volume's usage and then shrank it to that size. The running node wrote in between, and tmpfs rejects a size below its usage.
- **Fix.** `SmallVolumes` repeats both steps until the resize succeeds. The volume ends with the same usable space.
- **Test.** `FullDiskIT.restartsAndServesReadsWithoutUsableSpace`.
