# M70: a `promote` announced a removal and did not make it

- **Found by** an independent test of the fix for [M8](m8-expired-replacement.md).
- **Symptom.** The leaver of a `replace` proposed `promote` for its joiner before the expiry. The others proposed the same afterwards, and read that the leaver is removed.
  The proposal came into force, and the leaver kept voting and paying. A `promote` that was decided before the expiry dropped the removal too.
- **Cause.** A promotion took over only an expired replacement, and only when it was first proposed. Later proposers saw the description of a new proposal, but approved the old one.
- **Fix.** In protocol version 4, a promotion also takes over a pending replacement. One that has none, from version 3, no longer counts as the same change.
- **Cost.** To keep both members takes a vote on one of them before the promotion.
- **Test.** `TestPromotionThatPrecedesTheExpiryCompletesAReplacement`.

**Independent check.** The reproduction passes again, as do membership changes among mixed builds.
