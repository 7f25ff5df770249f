# W440: renumbering reopened a former member's accounts

- **Found by** an independent test of the operator's tools. The fix for [L294](l294-new-cluster-after-a-removal.md) caused it.
- **Symptom.** A firm was replaced under the same name. The manual's script gave the former member's blocked accounts to the new one as `open`, and a debit settled in the successor cluster.
- **Cause.** The script identified members by name, which a later member may reuse.
- **Fix.** It maps the old member numbers, which are never reused. This costs nothing.
- **Test.** `TestRenumberingBlocksTheAccountsOfAFormerMemberWithACurrentName` runs the script from the page.

**Independent check.** On real processes, the former member's account went to the agreed new owner, and a debit in the successor cluster got `account_blocked`.
