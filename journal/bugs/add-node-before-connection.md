# `add-node` reported a minority while a majority ran

- **Found by** a CI run, once.
- **Symptom.** With one of three nodes down, `add-node` got 504: "only a minority of the site has stored the change".
- **Cause.** The new node was needed for the majority of four. It had announced itself, but the answering node connected to it 100 ms after its only attempt.
- **Fix.** The change is sent again for up to 5 s.
- **Test.** `MemberExchangeTest`. `SafetyChecksIT.addNodeFailsWhileUnreachableNodePreventsItsShare` meets that interval only rarely.
