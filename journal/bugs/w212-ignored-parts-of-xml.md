# W212: `submit` exited with 0 for XML of which it misread a part

**Found by** an independent test of the clients.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The second of two equal returns with `RtrId` `NOTPROVIDED` was a repeat | The placeholder was the ID | It is refused, also in a `MsgId` that gives the ID | `TestPlaceholderIsNoIDOfAReturn` |
| A return paid another member than `RtrChain/Cdtr/Agt` | Parties were descriptive | A party with a member number is its own agent, unless the chain names another member | `TestMemberThatIsAPartyOfAReturnIsItsOwnAgent` |
| A message in CDATA beside a plain one had no outcome | An envelope's text was skipped | Text with the tags of a message is refused | `TestMessageInTheTextOfAnEnvelopeIsRefused` |

**Rejected.** Deriving the ID as if `RtrId` were absent would pay a return again that an earlier release had settled, as in [W40](w40-misread-id-pays-again.md).

A message in Base64 was still skipped until [W501](w501-message-in-base64.md).
