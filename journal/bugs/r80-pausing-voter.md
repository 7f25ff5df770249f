# R80: a silent leader was never replaced beside a voter that pauses

**Found by** an independent check of the fix of [R3](r3-stalled-voter.md). 7ebecb2 has it too.

**How it showed.** Of four processes, one follower alternated between 400 or 1,000 ms of SIGSTOP and 60 to 150 ms of execution. Once the leader was stopped, nothing committed
in the 22 s observed, in 13 of 14 runs. With the leader killed instead, so that it refused connections, the same quorum committed with gaps of 0.5 to 2.3 s.

**Cause.** Each pause stopped the quorum clock, which restarted the leader's turn and the measurement of its silence. No run between two pauses reached either limit.

**Fix.** A stop restarts the turn only until this leader has had the obligation for 1.5 T of the quorum clock. It is thus suspected after 2.1 T at the latest, however that time is divided.
The longest gaps on real processes are now 0.6 to 12 s with pauses of 400 ms, and 18 s with a voter that runs for 100 ms in every 1,100.

**Where else.** The measurement of silence still restarts, so such a leader of an idle cluster stays until there is an obligation.

**Cost.** A correct leader that commits no obligation in 2.1 T of interrupted contact is replaced.

**Tests.** `TestSilentLeaderIsReplacedBesideAVoterThatPausesPeriodically`, and `TestCorrectLeaderKeepsItsViewBesideAVoterThatPausesPeriodically` for the valid case.

**Independent check.** With pauses of 250 ms and a killed leader the longest gap was 0.4 s; with pauses of 900 ms and a silent one, 5.8 s.

**The valid case's margin.** Its test has fixed seeds, so it cannot fail only at times. Its last request exceeds the 2 s in 32 of 200 seeds, so a change to the messages can make it fail.
Of 42 seeds without that limit, all kept view 1, and the longest wait was 5.6 s. That wait includes the client's retries after refusals.
