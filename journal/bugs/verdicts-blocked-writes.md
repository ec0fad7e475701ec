# Verdict lookups made writes fail during a link cut

Independent tests of the SDKs and of recorded histories polled `$verdict` while the link was silent. Each lookup waited 2 s for the other
site and held 16 KiB of its connection's buffers, so 3,072 of them made the node refuse that connection's writes.

Lookups now have a limit of their own, 4,096 per node. At most 2,048 wait for the other site, and further ones are `pending` at once, also
on a working link.

Test: `KvIsolationTest.admitsWritesWhileVerdictsWaitForOtherSite`.
