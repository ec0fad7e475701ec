# Corruption, full disks, lost sites and wrong clocks: a reverted first attempt

Commits d129887..873370e added most of this handling at once, and 3f9f085 reverted them because they did not pass. They
were restored once these were understood:

| Failure | First guess | Cause |
|---|---|---|
| Seeds 230, 1078 and 1233: "leaders still change" | Full disks or clock steps | A crash loop in the simulator ([simulation.md](simulation.md)) |
| 3,007 `cas_decreased` violations in the rolling upgrade | The old checker takes positive lock tokens for CAS values | Confirmed: in an instrumented run all 2,072 were tokens |
| An empty site refused requests for ever | | Its error named an override that did not exist yet |

The models found three faults in the planned rules:

- One handshake does not prove an empty partition new. It must also receive its peer's stream up to the sequence that
  the handshake reports ([empty-sites.md](empty-sites.md)).
- A purge while both sites' clocks are ahead puts `purgeFloor` in the future ([clocks.md](clocks.md)).
- Capping queued arrival times can give two losers the same version.
