# R602: a replica that started during `keys rotate` exited

**Found by** an independent test of the core, on real processes.

**How it showed.** The replica exited with code 1 and "mismatched cluster file": once in a random run, and in 2 of 8 starts with a pause after the first log line. The next start worked.

**Cause.** The process loaded the epochs, the rotation then replaced the key files, and the gateway compared its key with the earlier epochs. The replica's own key, a separate gateway,
`client.Open` and the membership commands had the same race, with a shorter window.

**Fix.** They all use `Directory.ReadCurrentKey`, which loads the directory again if a key is unknown and later epochs have been saved. A rotation saves its epoch before it replaces a key file.
A key that no saved epoch lists is still refused. There is no cost.

**Test.** `TestStartSucceedsIfARotationFollowsTheDirectoryLoad` starts a gateway and a replica from a directory that was loaded before a rotation. Each settles a payment, and another member's key is refused.
The original case had 4 exits in 8 starts without the fix, and none in 16 with it.

**Independent check.** The test fails without the fix, and the original case had no exit in 8 starts.
