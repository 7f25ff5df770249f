# M3925: an offline statement panicked if the history ended before the member's admission

- **Found by** a search for the mistake of [H3924](h3924-offline-statement-of-a-joiner.md) elsewhere. v0.5.0 has it too.
- **Symptom.** `statement --archive-only` for the archive's last day ended with an index out of range at a member that joined after the archive's last block.
- **Cause.** The command read the member's balance of the open day from a ledger that had no such member.
- **Fix.** It fails with an error that names the last block.
- **Cost.** None.
- **Test.** `TestStatementRefusesAnArchiveThatEndsBeforeTheMemberJoined`.
- **Independent check.** A reading of the change found no fault.
