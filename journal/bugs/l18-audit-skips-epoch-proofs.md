# L18: `verify` passed a file that the replica refuses

**Found by** an independent test of the operator's tools.

**How it showed.** A flipped byte in the epoch proofs of any file but the newest passed both audits.

**Cause.** The audit read only the newest file's proofs.

**Fix.** It reads the proofs of each file that it opens.

**Elsewhere.** A file whose blocks other files hold is still skipped. The replica does not need it either.

**Cost.** One more read for each file.

**Tests.** `TestAuditFailsOnADamagedFileUnlessOthersCoverIt`.

**Independent check.** The reproduction passes again. Intact files of a4ee3aa and 7ebecb2 with key rotations still pass both audits.
