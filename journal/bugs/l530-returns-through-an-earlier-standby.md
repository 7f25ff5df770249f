# L530: no return passed through a standby of 7ebecb2

- **Found by** an independent check of [W420's fix](w420-late-copy-at-an-earlier-standby.md), which caused it.
- **Symptom.** With an upgraded payer, 8 of 8 attempts of a return through a standby of 7ebecb2 got 503. So did those of a payment whose caller looked it up before each attempt.
- **Cause.** That standby looks up the ID of a return before it forwards it. Each lookup replaced the fence, and the new fence refused its first call again.
- **Fix.** A new fence on an ID or UETR remembers that such a call has been refused. Both cases now succeed at the second attempt.
- **Cost.** Through such a standby, each call with a new return gets one 503, and its retry ends no earlier than 1.5 s after that. Exempting returns would let their late copies pass.
- **Test.** `TestFenceRefusesACallFromAStandbyOfAnEarlierRelease` fails without the fix.

**Independent check.** On real processes, a return, a batch of returns, a payment with a lookup before each attempt and a second status change each passed at the second attempt, and a single late copy was refused. The price is in [W420](w420-late-copy-at-an-earlier-standby.md): after that 503, a late copy of the retry passes even after a new 404.
