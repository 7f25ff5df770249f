# H3208: faulty participants stopped a correct one's queries

- **Found by** an independent test of participants.
- **Symptom.** Sixty participants each kept one small query in progress. A correct participant's stream delivered nothing for 50 s, and its payments got 504.
- **Cause.** Each query read 1,024 blocks, and all queries waited for two workers in order of arrival, so a turn was a query of any cost.
- **Fix.** The workers go to the members by start-time fair queuing over the measured time of their queries, for members with a replica too. The search for an earlier block ends after 250 ms.
- **Rejected.** A penalty in real time fails once the faulty participants' cycle is longer than the penalty.
- **Result.** The script's delay is 5.4 s on a busy machine. A correct participant still waits for one round of queries when many faulty ones begin at once.
- **Tests.** `TestCheapQueriesPassThoseOfManyExpensiveParticipants` measured 8 s without the fix. `TestSearchForAParticipantsEarlierBlockEndsInTime` covers the limit.
