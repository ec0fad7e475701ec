# A removed node left an HTTP request unanswered

- **Found by** `MembershipIT`, which failed in two full test runs. We put the first failure down to the load.
- **Symptom.** A put at a node that had just been removed got 504 or no answer, and the node took 50 s to exit.
- **Cause.** Peers closed their connections to a removed node at once, although it runs for another 10 s. That lost the requests in flight. The node then dialed again, and its leader executed the next request, but sent responses only to members. The test usually sent SIGTERM before the peers had closed. With a delay of 450 ms or more, it failed four times in four.
- **Fix.** A removed node stays a peer while it is connected, for at most 60 s, but is no member. A response also goes to a node that is no member.
- **Test.** `MembershipIT` now lets the node exit by itself. `ExitingNodesTest`, `PeerChannelTest.sendsOnlyResponsesToNodeThatIsNoMember`.
