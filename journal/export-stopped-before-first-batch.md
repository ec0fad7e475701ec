# An export that was stopped early loaded as complete

- **Found by** an independent review of the operator's tools, and confirmed on real processes.
- **Symptom.** `export > FILE` got SIGTERM or SIGKILL before its first batch. `load` of the empty file exited with 0.
- **Cause.** Only an exception marked the output as incomplete.
- **Fix.** A shutdown hook writes the mark if nothing has been written.
- **Open.** The shell creates the file before the process starts, so an early SIGKILL leaves zero bytes, and so does the complete export of an empty site. `load` cannot tell these apart. A line for the empty site would break programs that expect one document per line, and refusing an empty input would refuse the empty exports of 0.2.0; neither was tried. `--output` is unaffected, and `conflicts export` is complete only with its summary line.
- **Test.** `StoppedExportIT`, where the case of SIGKILL is expected to fail.
