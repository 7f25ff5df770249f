# L3101: `keys rotate` destroyed the only key to earlier details

Found by independent tests of the operator's tools and of suspected losses. It includes W1760.

**Symptom.** The command exited with 0, and all earlier names and references were unreadable for good, in three cases: `gateway.key` had mode 0644,
only a participant's separate gateway had the key, or a voter's separate gateway had it and was down or was restarted at once.

**Cause.** Every read error but that of a key command counted as "no key", a refusal by the ledger was ignored, and a warning stood in for a handover that another
process had to make. A participant's gateway made none. A voter's gateway took any handover with the right key number as proof, although the holder of a leaked key can store one.

**Fix.** A key search returns nil only if the directory has no such entry, and otherwise the read error. The command installs the next keys only once the ledger holds a handover
that the new key really opens. `gateway.key.next` thus records that a handover is due, and every later run waits for it, wherever the earlier one was killed.
Without the current key the command refuses to begin, unless `--prepare` has let a gateway get the next key, or `--without-handover` declares the key lost. That flag overwrites no file
that was not handed over. A participant's gateway hands over like a voter's.

The handover of a participant now closes the command's own connection first. With two gateways it was the fourth of three allowed connections (X3108).

**Tests.** `TestRotationKeepsAGatewayKeyThatItCannotRead`, `TestRotationWaitsForTheHandoverOfAnAbsentGatewayKey`, `TestRotationReplacesALostGatewayKey`,
`TestSeparateGatewayOfAParticipantHandsOverItsKey` and `TestGatewayOnItsOwnHostHandsOverItsKey`.

**Cost.** A rotation without `gateway.key` needs `--prepare` and a running gateway, or the flag.

**Rejected.** Refusing to retire the keys until the gateway is known to run would delay the answer to a leak. The handover cannot precede the rotation, because the ledger
accepts it only from the new key.
