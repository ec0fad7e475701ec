# A sparse copy of the reserve held no space

- **Found by** an independent test of the operator's tools.
- **Symptom.** A data directory was moved with `cp --sparse=always`. Once another program filled the disk, reads failed and the node could not start.
- **Cause.** The length of `reserve` counted as free space, although the copy had no blocks.
- **Fix.** A start allocates the file's blocks again, if the disk has room for them.
- **Test.** `FileVolumeTest`.
