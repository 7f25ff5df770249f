# R17: a session avoided its own replica after a start

**Found by** event traces of a benchmark, in which gateways sent their requests through another member's replica.

**Cause.** While no replica has a quorum, a session asks each many times. Every refusal doubled the time for which that replica was avoided, up to two minutes.

**Fix.** A refusal that says "unavailable" costs one second, without doubling. Silence, overload, lateness and closed connections still double.

**Cost.** A preferred origin that replies but always refuses costs one round trip each second.

**Test.** `TestSessionReturnsSoonToAnOriginThatRefusedItDuringAStart`.

## Independent check

On real processes, a member whose own replica had 300 ms syncs saved all of 20,000 payments a second. In one run of 15 s on a busy machine it had 32 origin failures
and a p99 of 32 ms, against 4 and 13 ms with 7ebecb2.
