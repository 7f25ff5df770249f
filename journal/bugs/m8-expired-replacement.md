# M8: `promote` did not complete an expired `replace`

- **Found by** an independent test of the operator's tools.
- **Symptom.** The joiner became a voter, and the replaced member kept voting and paying.
- **Cause.** Only the expired proposal named the leaver.
- **Fix.** From protocol version 4, the state keeps the pair until a vote decides on either member. A `promote` of the joiner takes it over, says so in its
  description, and removes the leaver in the same epoch. If that proposal expires too, the pair is kept again.
- **Rejected.** A `replace` that never expires would remove a member at a time that the joiner alone chooses.
- **Elsewhere.** `add` is the only other change in two steps, and `promote` is all of its second one.
- **Cost.** Four bytes of state for each pair. A `replace` that expired under version 3 still needs `remove`. A command of 7ebecb2 does not show the removal.
- **Test.** `TestPromotionCompletesAnExpiredReplacement`.
- **Independent check.** The reproduction passes again. A promotion that was proposed before the expiry still kept the leaver: [M70](m70-promotion-before-expiry.md).
