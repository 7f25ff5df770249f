# H3208: faulty participants stopped a correct one's queries

- **Found by** an independent test of participants.
- **Symptom.** Sixty participants each kept one small query in progress. A correct participant's stream delivered nothing for 50 s, and its payments got 504.
- **Cause.** Each query read 1,024 blocks, and all queries waited for two workers in order of arrival, so a turn was a query of any cost.
- **Fix.** The workers go to the members by start-time fair queuing over the measured time of their queries, for members with a replica too. The search for an earlier block ends after 250 ms.
- **Rejected.** A penalty in real time fails once the faulty participants' cycle is longer than the penalty.
- **Result.** The script's delay is 5.4 s on a busy machine. That was one round of queries, when many faulty participants begin at once.
- **Tests.** `TestCheapQueriesPassThoseOfManyExpensiveParticipants` measured 8 s without the fix. `TestSearchForAParticipantsEarlierBlockEndsInTime` covers the limit.

## The first round

Fair queuing charges a query after it has run, so 60 expensive ones that arrived together all had the start of a cheap one, and preceded it.
While others wait, a participant's query now gets 10 ms, then 50 ms, and only then runs to its end. Each attempt is queued by its start plus that length, so a new query passes those that are known to be long.

| Rejected | Why |
|---|---|
| Suspend the query between two blocks | Its entries keep their whole blocks in memory, which only the two workers bound |
| Estimate the cost from the member's previous query | A faulty participant sends a cheap one first |
| One short attempt, and then the priority of a whole page | Among many busy participants, a correct query of 15 ms would wait until each of them had used 250 ms |

`TestCheapQueryPassesExpensiveOnesThatBeginAtOnce` measured 7.4 s without the change, and requires 0.5 s. `TestPreemptedQueryGivesTheSamePage` covers the repetition.
The cost is up to 60 ms of repeated work for a long query, less what the cache of sorted blocks keeps.

## Ordered reads of a business day

They took 14 times as long as transfers of equal weight. Each built the participant's view, encoded it, and for a day without blocks decoded and encoded it again, with 12 allocations and more.
It is now encoded once, on the stack. A cache was rejected, because participants times days exceed any. No result changes: 450 days of three members' reads and queries, expired ones included, had the same hash before and after.
`TestParticipantsReadOfADayAllocatesNothing` shows it.
