# Two forced recoveries in one second shared an epoch

**Found by** a reproduction of the manual's hazards. Two survivors that could not reach each other were both recovered.
Once reconnected, nodes stopped with "two leaders in one term", and acknowledged writes were neither kept nor salvaged.

**Cause.** The epoch was the wall time in seconds.

**Fix.** Each replica rounds it up to a value that is congruent, modulo 16, to its node number, or to the next residue that no lower member has. The lower epoch
then salvages its writes like any discarded replica. Recoveries less than 16 s apart can win in either order. Two replicas
that disagree on the membership can still have the same residue if a node number exceeds 16.

**Test.** `LostDisksTest.keepsOneOfTwoSimultaneousForcedRecoveries`.
