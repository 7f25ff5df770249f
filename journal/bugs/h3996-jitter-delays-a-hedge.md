# H3996: jitter made each silent voter cost a participant 1.6 s

- **Found by** an independent check of the fix of [R2043](r2043-polls-of-participants.md), on real processes. No release has it.
- **Symptom.** With up to 100 ms of jitter each way between a participant and idle voters, of which one in four fell silent, an instant payment to the participant with a deadline of 2 s expired.
- **Cause.** The hedge grew by the factor of the polls, so an excess of 100 ms raised it from 400 ms to 1.6 s.
- **Fix.** The hedge grows by four times the excess, up to the same 1.6 s.
- **Cost.** Under an excess below 300 ms, a participant hedges earlier than with the first fix.
- **Test.** `TestSilentVoterDelaysAParticipantLittleBesideJitter`.

| About 85 instant payments to the participant in each run | Median, s | Longest, s | Expired |
|---|---|---|---|
| Before the fix of R2043, one run | 0.44 | 0.68 | 0 |
| With it, four runs | 0.51 to 0.62 | 1.93 to 2.20 | 1, 2, 0, 5 |
| With this fix, three runs | 0.58 to 0.60 | 1.17 to 1.69 | 0 |

The difference that remains is the cost that R2043 lists.

**Recovery of 400 gateways on two cores,** on a busy machine: 8.8, 10.0 and 13.9 s before this fix, and 10.8 and 7.0 s with it. A factor of two took 11.0 and 12.3 s, and was dropped.
These runs vary too much to exclude a small cost.

**Independent check.** The collector's query has 1 s, less than the longest hedge, but the feed reports the same decisions. With round trips raised to 0.3 to 0.6 s and 1 of 4 or 2 of 7 voters silent,
all 183 instant payments to and from a participant settled within a deadline of 7 s. Its own took at most 2.6 s and incoming ones 4.1 s, against 2.4 and 3.8 s on ad509575. A silent feed was not tried. The runs found [M4003](m4003-distant-index-does-not-follow.md), which is older.
