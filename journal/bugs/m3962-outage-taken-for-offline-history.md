# M3962: an outage raised `gateway_recovery_history_offline`

- **Found by** a reading of the code, as a lead.
- **Symptom.** If the replicas became unreachable or busy during the probe of history, the gateway named an offline block, and `status --can-replace-disk` failed, until the next checkpoint interval.
- **Cause.** Every failed read counted as an offline block. A replica's refusal is only text, so the reader cannot tell its cause.
- **Fix.** A newly found block is searched for a second time. Each search begins with a query of f+1 replicas, and has no verdict if that fails. A participant's search has no such query, so two failed reads in a row still count there.
- **Test.** `TestReadThatAnOutageHasEndedNamesNoOfflineBlock`. The tests of true offline blocks are unchanged.
- **Cost.** The first report of a former member's offline block comes 10 s later.
- **Independent check.** On real processes, a block that was offline was still reported, and an outage of 50 s raised no warning at a voter's gateway, before or after the fix.
- **Open for participants.** In that run, with a checkpoint interval of 1 s, a participant's gateway reported an offline block for the whole outage, as before the fix. Refused connections fail both searches at once.
  Its search needs a query of f+1 replicas at its start too. That was not tried, and no test shows the case.
