# W3941: the cursor of the index of undated payments depended on a block that moves

- **Found by** a review of the code for M3765. No release has it.
- **Symptom.** After a restart, a successor's complete index of a former participant's undated payments counted as incomplete, and payments waited for old blocks that may be offline. By the code, a gateway that
  restored another gateway's incomplete checkpoint could also skip blocks, and then pay an undated payment again. That was not reproduced.
- **Cause.** The stored cursor counted the blocks down from the former member's last block. For a participant, the ledger names its last linked block, which each later decision on one of its reservations raises.
- **Fix.** The index stores the difference from that block, which is the next block to read or the oldest one that it needed. Freezing the block in the ledger would not cover protocol version 5.
- **Cost.** None.
- **Test.** `TestIndexOfUndatedPaymentsOutlastsALaterLastBlockOfAParticipant`.

**Independent check.** On real replicas, the successor of a voter kept its index of undated payments with those blocks offline, through a kill, a key rotation and a lost gateway disk. A participant's successor repeated its undated payments after decisions and kills, with all blocks online.
