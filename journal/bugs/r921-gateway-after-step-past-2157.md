# A gateway stopped paying after its clock stepped past 2157 and back

Found by an independent check of R820. A running replica's clock stepped to 2159 for 3 s, in which its gateway began to pay. After the
correction, with another replica stopped, that gateway answered 504 for the 13 s observed and reported no problem. The replica still voted, and
another member's gateway paid. It failed in 3 of 3 runs, and a step to 2155 passed.

A time taken after 2157 has no monotonic reading. After the correction, the dispatcher's `lastSendTime` was 132 years in the future, and the
next partly filled request waited that long for the request interval.

The dispatcher now uses the absolute distance from `lastSendTime`, so its delay never exceeds the interval. There is no cost.
`TestSendDelayEndsAfterAClockPast2157IsCorrected` fails without the fix. On real processes, the original case answered 504 without the fix
and 200 with it, in one run each.

A monotonic start time for the client did not fix the case, and was dropped. The start time of the fence table was a wrong guess too, but it
has a fault of its own: [R950](r950-fences-after-step-past-2157.md).

An independent check saw the test fail without the fix. On real processes, the original case answered 504 without it (one run) and 200 with it (two runs).
