# A replica restored on its new host could not start

- **Found by** an independent test of the fix for [a restore after an announcement](r10-restored-address-and-unread-key.md).
- **Symptom.** With a backup from before the move, every start failed with `cannot assign requested address`. An embedded gateway hid that, by saving the later epochs before the exit.
- **Cause.** The replica bound the old IP address before it could learn the new one.
- **Fix.** If the host lacks a listen address, the replica first asks the others for later epochs.
- **Cost.** A start with a wrong address fails up to 3 s later if a peer is silent.
- **Test.** `TestReplicaWithoutItsKnownAddressFetchesItsAnnouncement`.

**Independent check.** A replica restored from before its move started on the new address, also beside a paused peer. With all peers paused it exited with 1 and the cause, and started later.
