# A gateway stops paying after its clock steps past 2157 and back

Open. Found by an independent check of R820. A running replica's clock stepped to 2159 for 3 s, in which its gateway began to pay. After the
correction, with another replica stopped, that gateway answered 504 for the 13 s observed and reported no problem. The replica still voted, and
another member's gateway paid. It failed in 3 of 3 runs, and a step to 2155 passed.

The probable cause is that of R820: a time taken after 2157 has no monotonic reading, so durations since then become negative.

A monotonic start time for the client did not fix the case, and was dropped. That time also numbers the client's requests. The gateway's fence
table has a start time of its own, which was not tried. No test shows the bug yet, because it needs a shifted clock in a real process.
