# Corruption, full disks, lost sites and wrong clocks: a reverted attempt

Commits d129887..873370e add a cluster version, WAL repair, full-disk handling, the real engine in the simulator, clock
rules, early failure behind locks and truthful reports. Their journal entries are in that range. 3f9f085 reverts them:

- Simulator seeds 230, 1078 and 1233 failed during the work with "leaders still change 60 s after the last request".
  The cause was not found.
- The rolling upgrade under the old release's `bench` reported 3,007 `cas_decreased` violations. That checker
  recognises a lock token by its negative sign, and tokens became positive. This is the likely cause, but unconfirmed.
- An empty site without its link refuses requests, and the override that its error names does not exist.
- `server` fails Error Prone, and `bin/test-upgrade` fails shellcheck.

The models in that range found three faults in the planned rules:

- One handshake does not prove an empty partition new. It must also receive its peer's stream up to the sequence that
  the handshake reports.
- A purge while both sites' clocks are ahead puts `purgeFloor` in the future.
- Capping queued arrival times can give two losers the same version.
