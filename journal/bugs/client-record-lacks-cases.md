# The client record lacked cases on a slow machine

A run beside other load failed `TestPromisesHoldUnderFaults/upgrade` with "the run has no case of the promise opened-once". No promise was broken.

The fault phase lasts 6 s of wall-clock time, so the number of cases depends on the CPU time that the run gets. Each client finishes its first workload, which was meant to
cover every promise, but that ensures no case. Only two clients open accounts, and on a busy core each completes just that one workload. That makes only two attempts at each opening.
One client begins with an ordered batch, whose rows may be refused. A case of `final-404` or `final-409` also needs the proxy to hold the right request.
With the default flags, one of two runs on a busy core had no case of `final-409`, and a run on two shared cores had none of `opened-once`.

**Failed attempt.** A run that lacked a case was followed by one of twice the duration, up to four. An independent review refused that, because a product fault that makes cases rare would pass too, and it was reverted.

**Fix.** Four more clients each begin with one of these cases, and retry until a gateway responds: an opening, an ordered batch of two valid rows, and a copy that their proxy holds until after a 404 or a 409.
The other clients, their seeds, the duration and the assertions are unchanged. On a slow machine such a case may arise after the last fault.

**Test.** `TestPromisesHoldUnderFaults` with seeds 1 to 4, in two processes that shared two cores. Before the fix, 16 runs lacked `batch-order` four times and `opened-once` once. With it, all 32 runs passed.

**Limit.** With four runs on one core, a request takes longer than the test's duplicate window of 2 s, so each fencing token has expired when it is used. The runs then fail, as they did before, because a client cannot pay.

The instant runs have such a limit too. Seed 22 halts the cluster at once, and keeps one bank's gateways down for most of the run. With three runs on two cores, it lacked a kind of outcome in 3 of 8 runs,
both on ad509575 and on a later build. No promise was broken. CI runs seed 1.
