# W916: wrong balances in the statement of a member that got accounts and lost them on one day

- **Found by** an independent test of the clients, by reading, and then shown on real processes.
- **Symptom.** A member got accounts with 100.00, paid 100.00, received 70.00, left, and had its accounts reassigned. Its `statement --archive-only`, from an archive that held all that,
  had one `reassignment` of 30.00 and a balance of -70.00. Without the second reassignment, the statement was right.
- **Cause.** The ledger keeps one net value of a member's reassignments for each day.
- **Fix.** Only an audit gives a former member such a statement. It now takes the maximum of that value during the day as the credit, and the rest as the debit. No execution rule changes.
- **Limit.** The audit must execute the second reassignment. `--archive-only` always does, and a former member has no later snapshot of its own.
- **Test.** `TestStatementOfAMemberThatGetsAndLosesAccountsOnOneDay` fails without the fix.
- **Cost.** The audit decodes the day's summary once more for each block of the day.
- **Independent check.** The test fails without the fix. On real processes, the statement was right for the open day (CSV and camt.053), the closed day and the next day,
  and the successor's audited statement equalled its online one (one run each).
