# M71: `keys rotate` replaced the keys and reported only a refusal

- **Found by** an independent test of the fix for [X8](x8-rotation-replaces-no-key.md), which caused it.
- **Symptom.** With one own change left, the repeat of an interrupted rotation put new keys in force and then printed only that the cluster had refused.
  Nothing asked for a backup, although every backup now held retired keys.
- **Cause.** The failure of the second rotation hid the first. Its `.next` files also stayed, so the next command would again need two own changes.
- **Fix.** The error says that the first keys are in force and asks for the backup. Keys that the same command generated are removed once the cluster has refused them,
  since no other request holds them. Older `.next` files stay.
- **Cost.** None.
- **Test.** `TestRefusedSecondRotationReportsTheFirstAndLeavesNoNextKey`.

**Independent check.** The reproduction passes again. By reading, keys are removed only after an ordered refusal, never after an unknown outcome.
