# H2038: a separate gateway stops paying after a rotation if its `load_command` fails

Known from the review of key commands. It is only partly fixed.

**Cause.** The gateway first loaded its next key when the old one was retired, and `keys rotate` cannot ask a process on another host.

**Change.** The gateway loads `gateway.key.next` as soon as it arrives, and otherwise reports `gateway_next_key_unloadable`. After `--prepare`, a failure therefore shows before the rotation, and a later one stops nothing.

**Test.** `TestGatewayReportsANextKeyThatItCannotLoad`.

**Open.** The command still does not ask the gateway, so an operator who ignores the problem, or rotates without `--prepare`, gets the pause.
`TestRotationIsRefusedWhileASeparateGatewayCannotLoadTheNextKey` is expected to fail.

A second review, on paper, found no way to ask every gateway. The directory has only its own gateway's address, the ledger only the paying one's, and nothing lists the standbys.
A new endpoint would therefore cover some of them, and a success would look like a check of all.
