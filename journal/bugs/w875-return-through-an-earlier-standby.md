# W875: a standby of 7ebecb2 does not see the earlier rows of a batch

- **Found by** the work on [L867](l867-repeated-rows-at-an-earlier-gateway.md), and confirmed by an independent test.
- **Symptom.** A batch pays between two own accounts and returns that payment. Through a standby of 7ebecb2, the return gets `unknown_original`, even if the paying gateway is upgraded.
- **Cause.** It is that release's [W25](w25-return-of-an-earlier-row.md). On real processes it also shows with 7ebecb2 alone, and not once the standby is upgraded.
- **Why it is open.** The standby resolves every original before it forwards a row, and refuses the return itself. The payer never receives it.
- **Test.** `TestReleasedStandbyReturnsAnEarlierRowOfTheBatch` is expected to fail. In its control, the upgraded gateway settles such a batch.

**Closed** by [refusing the older programs](../older-programs.md).
