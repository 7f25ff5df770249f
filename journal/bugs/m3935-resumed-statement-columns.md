# M3935: a resumed CSV statement had more columns than its header (narrowed)

- **Found by** an independent test of the clients, on real processes. No release has it.
- **Symptom.** A statement that began at a gateway of v0.5.0 and resumed at an upgraded one had rows of 29 fields under 28 headings. The other order gave rows that lacked their `return_warning`.
- **Cause.** That column was added, but a cursor did not say which header preceded it.
- **Fix.** The checksum of a cursor covers the version of the layout. An upgraded gateway continues a statement of v0.5.0 with its 28 columns. The cursors of camt.053 are unchanged.
- **Cost.** A gateway of v0.5.0 refuses the cursor of an upgraded one's CSV statement. Resume at an upgraded gateway, or start again.
- **Test.** `TestResumedStatementHasTheColumnsOfItsHeader`.
- **Independent check.** It found [H4001](h4001-statement-stays-at-a-refusing-gateway.md). A statement that the Go client began at v0.5.0 and resumed at an upgraded gateway had all 4,000 entries in 28 columns.
- **What remains.** That cost breaks the promise that a statement resumes at any gateway, while a member runs both releases. Seed 606 of the final client record had four such refusals. Only v0.5.0 shows it, so it has no expected failure.
