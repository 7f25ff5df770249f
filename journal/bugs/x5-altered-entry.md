# `setup join` accepted an entry with an altered key

Found by an independent test of set-up. If another replica ran, a firm whose entry had another gateway key was told to wait for its admission.

Any directory whose three keys were not those of one entry was taken for a later member. An entry that has some of the descriptor's keys, but not exactly those in their roles, is now refused.
An entry with none of them cannot be told from that of a member that has lost its keys; the firms' comparison of replica keys detects it. There is no cost.

Test: `TestJoinRefusesAnEntryWithAnAlteredKey`.

**Independent check.** The reproduction passes again, and a later member still joins.
