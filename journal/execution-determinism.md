# Execution must not depend on its process

Under the rule `EST5EDT,0/0,J365/25`, two replicas closed a day an hour apart. `time.LoadLocationFromTZData` reads the wall clock and caches the zone's current period. A lookup
outside that period evaluates the rule within one year in UTC, so the two disagree if a transition crosses the year.

| Option | Verdict |
|---|---|
| An own evaluator of POSIX rules | Not built. It would have to match package time on every rule that version 2 accepts |
| Only refuse such rules | A cluster that has one stays exposed |
| Evaluate 4,000 years later, where dates and weekdays repeat and the cache never applies | Chosen, for every version. It is what a4ee3aa computes outside its cached period |

That result is the same everywhere, but such a rule then closes December 31 an hour late. Version 3's motions and new cluster files therefore refuse it.

## The rest of execution

Reading the executor, governance, the ledger and package `payment` found no other dependence. The index's random seed and the random coefficients of batch verification change no result.
Maps are sorted before they are encoded, names are checked without Unicode tables, generated balances use integers, and results hold no error text.

One random history of instructions, sessions, votes and epochs now runs with different start times, local zones, core counts and restarts, and must give one digest; it fails
on a4ee3aa. With an ordinary rule, its digest from a4ee3aa pins the rules of version 2.
