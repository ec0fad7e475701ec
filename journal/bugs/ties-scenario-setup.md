# The `ties` scenario sometimes forced too few ties

- **Found by** a CI run on a loaded machine: 8 of 60 keys tied, and 30 are required.
- **Cause.** The scenario waited 2 s for the nodes to follow a clock step. That is the interval of their clock reports, without the delivery and the 100 ms between evaluations. A node's log showed the step after 2.4 s, so most documents were not dated ahead.
- **Fix.** The setup waits 5 s. The workload and the checks are unchanged.
- **Test.** `ClockScenariosIT`.
