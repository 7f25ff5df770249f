# X3108: a leaked gateway key blocked a participant's rotation

An independent test of participants submitted an unsigned rotation twice a second with only `gateway.key`. All 26 runs of `keys rotate` then failed, and the leaked key kept paying.

Each attempt took a token from the participant's budget of one a minute, before its signature was checked. Checking first would let a participant make every replica verify signatures without a limit.
In protocol version 6, an attempt under the gateway key is refused before it takes a token. Every release rotates under `client.key`.

A leaked `client.key` can still obstruct a rotation. So can, by the code, either key of a member with a replica, at 50 actions a second: the core does not know which of its keys is the gateway's.
The manual's remedy for those is a suspension by the other voters.

Test: `TestGatewayKeyUsesUpNoAttemptOfARotationFromVersion6`.
