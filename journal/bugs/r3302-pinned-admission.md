# R3302: one lying voter held the cluster at a quarter of its peak

- **Found by** an independent test of Byzantine voters.
- **Symptom.** A voter claimed a constant lag that gave a share of 64.7%, and ordered one burst in its own lane. Every origin then admitted about a quarter of the peak, without an end.
- **Cause.** Below a share of 65% the unlimited rate was never measured again, on the assumption that a reserve soon ends such a share. The refill pays 0.3% for ever, and the share applied to the low rate that the burst had set.
- **Fix.** Shares from 58.5% to 65% are measured as often as 65% is, and shares down to 32.5% every 20 T. A measurement that has begun lasts for a whole period, so one tick at another share cannot spoil it.
- **Failed attempt.** Measuring at every share lifted the limit during a real rejoin at a share of 0, and `TestLateRejoinLimitsAPeakInAnyDistribution` failed. Below 32.5% the shared reserve ends within 16 s, so those shares are exempt.
- **Test.** `TestNoClaimedLagKeepsARateFromBeingMeasuredAgain` admitted 6% of the load without the fix.
- **Cost.** A voter that really follows at 33 to 65% of the others' rate meets one unlimited period every 4 to 10 s.
