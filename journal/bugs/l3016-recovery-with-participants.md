# L3016: the recovery from more than f lost disks was impossible with participants, and dropped settings

- **Found by** independent tests of the operator's tools and of durability, and a member bank's trial.
- **Symptom.** `export accounts` failed for good once a participant owned an account. In the runbook's new cluster, instant payments settled without their payee, and payments to customers behind a settlement account were rejected.
- **Cause.** The export knew only the names in the cluster file. The runbook was older than protocol version 5, and nothing listed the modes and mappings of a stopped cluster.
- **Fix.** The export takes the participants' names from the state. `export settings --offline` lists modes and mappings. The runbook and its conversion program readmit participants, pay their money out of a holding account, and repeat the settings before any payment.
  An export already counted a reserved amount in its payer's balance.
- **Rejected.** Participants in the new cluster's genesis would need no holding account, but such a cluster can never admit a replica. Modes and mappings in the genesis file would need a new format, and participants could not use it.
- **Test.** `TestNewClusterKeepsParticipantsSettingsAndReservedMoney` follows the runbook's steps on real processes, with the program as the manual prints it.
- **Cost.** One member holds the participants' money between two steps, and the firms must agree not to pay until the last step.
- **Moved codes.** An independent check showed that steps 7 and 8 failed after a bank code or a mapping had moved, and that a rejected payout stayed in the holding account unnoticed. The runbook repeated only the last owner of each code,
  although an account or a mapping may be that of an earlier one. It now votes a code to the member that needs it and back, and checks the holding account. [W3013](w3013-mapping-cannot-move.md) has the moved mapping and its tests.
- **A former member's row.** A further check showed that nobody repeated the first row of a code if its owner had been removed, so step 8 failed with `bank_code_in_use`. It ran the step that the runbook now has.
