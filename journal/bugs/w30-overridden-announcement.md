# W30: an earlier announcement overrode a confirmed one

- **Found by** independent tests of the core and of the operator's tools.
- **Symptom.** A member at A announced B, interrupted the command, and announced A. That succeeded, and B came into force afterwards.
- **Cause.** The command signed nothing if the current epoch had the addresses, whatever was pending or in flight.
- **Fix.** It first orders an action without effect, which [fences](w32-approval-after-withdrawal.md) those in flight and makes its read current. It then waits
  for the member's pending announcements, and only then compares.
- **Rejected.** A rule that a later announcement supersedes a pending one: replicas may have signed that epoch already, and waiting also works in version 3.
- **Elsewhere.** An interrupted rotation is [finished first](x8-rotation-replaces-no-key.md) too.
- **Cost.** One more action. The mistaken address is in force for one epoch, at least 1.5 s by default, in which open connections stay up.
- **Test.** `TestPendingAnnouncementDoesNotOverrideALaterOne`.
- **Independent check.** The reproduction passes again. An observer can announce in versions 3 and 4, and a repeat adds no epoch.
