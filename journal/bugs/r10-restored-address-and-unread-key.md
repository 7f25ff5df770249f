# A replica did not vote after a restore, or after a failed read of its new key

Found by independent tests of upgrades and of suspected hangs. Both had one pattern: a value was resolved once, and never again.

| How it showed | Cause | Fix |
|---|---|---|
| Restored from a backup older than its announcement, a replica stayed `starting` | The listen addresses came from the epochs known at the start | It also binds what a start in the newest epoch would bind. While that fails, it reports `address_unbound` and tries again |
| `EMFILE` during `keys rotate` left it `recovering` for good | The signer was selected once for each epoch | It looks for a missing key every ten status intervals, as clients already did |

Two designs were dropped before they were built. An exit after a change of address needs a supervisor, and stops a replica that announces before it moves. Entering the epoch a second time
would begin a new ordering instance, which might lose what the first had resumed from the log; the signer is added to the shared identity instead.

Cost: the old ports stay open until the next restart.

Tests: `TestReplicaBindsAnAnnouncedAddressOnceItIsFree`, `TestReplicaUsesAKeyThatBecomesReadableAfterTheEpochBegan`.

**Independent check.** A leader or follower whose key became readable 3 to 7 s late completed the only quorum within 1.3 s.
Found [a restore that still failed](r120-restore-without-the-old-address.md) and [a false warning](m120-false-address-unbound.md).
