# The client record lacked cases on a slow machine

A run beside other load failed `TestPromisesHoldUnderFaults/upgrade` with "the run has no case of the promise opened-once". No promise was broken.

The fault phase lasts 6 s of wall-clock time, so the number of cases depends on the CPU time that the run gets. Each client finishes its first workload, which was meant to
cover every promise, but that ensures no case. Only two clients open accounts, and on a busy core each completes just that one workload. It ends early if the proxy answers its
first payment with 404 or 408, and it makes two attempts at each opening. A case of `final-404` or `final-409` also needs the proxy to hold the right request.
With the default flags, one of two runs on a busy core had no case of `final-409`, and a run on two shared cores had none of `opened-once`.

**Failed attempt.** A run that lacked a case was followed by one of twice the duration, up to four. An independent review refused that, because a product fault that makes cases rare would pass too, and it was reverted.

**State.** Open, and the test is unchanged. The clients should make a fixed number of attempts at each rare case.
