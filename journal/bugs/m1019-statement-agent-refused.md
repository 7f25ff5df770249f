# M1019: `submit` refused the agent of the product's own camt.053

- **Cause.** The statement wrote `MmbId` without `ClrSysId`. The reader refuses that, because the number could belong to another clearing system.
- **Fix.** `iso20022.FormatAgent`, beside the reader, writes the element with its clearing system. Older statements exist, so a bare number in `OrgnlTxRef` also counts as a member.
  It can only narrow the search for the original there. Where it would choose who is paid, it is still refused.
- **Test.** `TestReturnMayCopyTheAgentOfAStatement`.
