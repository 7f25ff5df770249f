# A slow checkpoint store hid an altered object

Found by an independent test of the operator's tools. At 1.5 MiB/s, damage near the end of a 64 MiB object was never found.

The round's 30 s timeout ended the read, the cursor moved on, and the next cycle began at offset 0 again. The cursor now stays, and the next round
continues at the verified offset. So does the check of a repaired object. A report of damage discards the offset. A timeout is never damage.

Since the cursor stays, a store that delivers less than 2 MiB in a round would stop the cycle silently, so such a round is an error.
Cost: that store, or one whose size checks take all 30 s, now shows as `gateway_checkpoint_failing`.

Test: `TestReadBackOfASlowStoreResumesAfterTheTimeout`.

The first rerun on real processes altered nothing, because the 64 MiB object had not been published yet. Once it waited for that object, it failed without the fix and passed with it.

An independent check saw the test fail without the saved offset, and that case pass on real processes.
