# W1105: a v0.4.0 standby passes on new unclean IDs

The rule for new IDs belonged to the gateway that receives the HTTP request. A v0.4.0 standby has no such rule, and forwards encoded instructions, which an upgraded paying gateway signed.

On real processes, one batch with `"x "` and `"x"` through such a standby settled both rows. A padded spelling of an ID that was already settled or cancelled got that outcome,
so the two spellings pay twice only while neither is saved.

**Fixed.** The paying gateway now applies the rule to forwarded instructions too. No response makes a v0.4.0 standby answer 400, so these were the options:

| Option | Verdict |
|---|---|
| Fail the whole call | Only for a funding or defunding. The standby repeats the call every 50 ms until its timeout and then answers 504, usually with the cause, so a correct client retries without end. But under protocol version 4 the gateway cannot tell whether another agent has executed the transfer, and a rejection could be false |
| Reserve pending IDs under their clean spelling | Not built. It adds work to every payment, and still accepts markers such as `NULL` |
| **Refuse the row with `malformed_instruction`** | Chosen for payments and returns. v0.4.0 knows that reason. The refusal is recorded like any other 409, and a saved payment still repeats in any spelling |

As after any 409, that standby answers 503 to the corrected ID if the request has no fencing token. A v0.4.0 gateway that holds the paying session still accepts any ID.

Tests: `TestReleasedStandbyPassesNoNewUncleanID` and `TestReleasedStandbyPassesNoFundingWithANewUncleanID`. Both fail without the fix.
