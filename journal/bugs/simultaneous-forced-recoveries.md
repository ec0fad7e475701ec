# Two forced recoveries in one second shared an epoch

**Found by** a reproduction of the manual's hazards. Two survivors that could not reach each other were both recovered.
Once reconnected, nodes stopped with "two leaders in one term", and acknowledged writes were neither kept nor salvaged.

**Cause.** The epoch was the wall time in seconds.

**Fix.** Each epoch belongs to one node number, and a replica rounds the wall time up to its own. The lower epoch then
salvages its writes like any discarded replica. The first fix had 16 residues, which higher node numbers shared. An epoch
now counts eighths of a second. The numbers up to 64 own one in every 16 s, and the others one in every 240 s. Recoveries that
are closer together can win in either order.

**Test.** `LostDisksTest.keepsOneOfTwoSimultaneousForcedRecoveries`, `RecoveryEpochTest`.
