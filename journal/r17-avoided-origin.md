# R17: a session avoided its own replica after a start

**Found by** event traces of a benchmark, in which gateways sent their requests through another member's replica.

**Cause.** While no replica has a quorum, a session asks each many times. Every refusal doubled the time for which that replica was avoided, up to two minutes.

**Fix.** A refusal that says "unavailable" costs one second, without doubling. Silence, overload, lateness and closed connections still double.

**Cost.** A preferred origin that replies but always refuses costs one round trip each second.

**Test.** `TestSessionReturnsSoonToAnOriginThatRefusedItDuringAStart`.
