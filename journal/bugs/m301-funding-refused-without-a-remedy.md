# A refused funding named no remedy

- **Found by** an independent test of the fix for [resent fundings](w4-liquidity-across-agents.md), which made that refusal common.
- **Symptom.** An agent that took over under 7ebecb2 ran the documented `liquidity fund` after the upgrade. It got only `unknown: expired_date`, for a funding without a date.
- **Cause.** The command printed the reason alone, and the API's table of reasons did not cover this case.
- **Fix.** Both say to look for the ID in the history, and to date only a new transfer. The HTTP answer is unchanged.
- **Test.** `TestFundingWithAnUnknownStatusNamesTheRemedy`.
