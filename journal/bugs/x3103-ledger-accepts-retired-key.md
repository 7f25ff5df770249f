# X3103 and L3101: the ledger accepted an envelope for a voter's retired key

Independent tests of the operator's tools and of the payment semantics paid a member just after a vote had replaced its lost keys. The payments settled, and the payee could never read them.

The ledger accepted every key that a member with a replica had ever had, on the assumption that a rotation hands it over. A vote hands over nothing. In version 6, the envelope must be for the member's
latest key, as it already had to be for a participant. That is the key with the highest number, so the rule needs no new state, and a suspended member can still be paid.

The refused attempt is in the history, so this rule prevents the loss and not the disclosure. That needs a gateway which confirms its keys before it encrypts.

The cost is that a rotation ends the term of each gateway that has an envelope for the old key in flight. It claims its session again and resends.
Accepting a key that has a handover would not avoid that, since the payments in flight arrive within milliseconds of the new epoch, and would let a stale gateway go on using a leaked key.

Tests: `TestOnlyTheLatestKeyOfAVoterIsAccepted`, and `TestV050GatewayPaysAndReceivesUnderTheNewVersion` for the released gateway.
