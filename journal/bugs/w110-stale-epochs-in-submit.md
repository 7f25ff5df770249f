# W110: `submit` reported a changed row as settled

**Found by** an independent check of the fix of [W10](w10-column-ignored-by-version-2.md), which caused it.

**How it showed.** A payment settled under version 4. A row with its ID and an added, wrong `expected_creditor_member` was reported as a settled repeat
instead of `duplicate_id`, from a directory that was copied before the upgrade.

**Cause.** Every block after the last known epoch was taken to have that epoch's version.

**Fix.** Unless it knows an epoch of version 3 or later, `submit` takes the epoch proofs from the receipt of the batch's latest such payment.

**Elsewhere.** The check for [misread IDs](w40-misread-id-pays-again.md) uses only genesis.

**Cost.** One receipt for each batch with such rows. Without one, after `--timeout`, their status is `unknown`.

**Test.** `TestStaleEpochsHideNoChangedRow`.

**Independent check.** The first case holds, and reading the change found nothing. `sendToMock` needed a committee that can sign the receipt;
its callers' assertions are unchanged, so they are as strict.
