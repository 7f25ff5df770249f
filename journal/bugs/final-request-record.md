# Two reports of the request record on e58380b

An independent checker of clients' requests under faults made two reports. Neither moved money.

- A camt.053 statement request with `timeout_ms=100` had no answer after 2.1 s, at a gateway whose disk was stalled. It occurred once, on a busy machine. One [cause](statement-on-a-stalled-disk.md) has since been fixed.
- Two copies of a return in one batch got `ambiguous_original` where its model expected `return_exceeds_original`. A later row of the batch was a second match for the original.
  In a scripted cluster, the first attempt of such a batch gives the expected reasons, and a resend gives the reported ones. The record does not show whether the batch was resent.
