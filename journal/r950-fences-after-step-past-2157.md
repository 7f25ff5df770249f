# A fence refuses every resend after the clock steps past 2157 and back

Open. Found by reading the code for [R921](r921-gateway-after-step-past-2157.md). It is shown by
`TestResendPassesAFenceAfterAClockCorrectionFromPast2157`, which is expected to fail, and has not been run on real processes.

If a term begins while the clock is past 2157, the `startTime` of its fence table has no monotonic reading, so the correction makes the age of
the term negative. A fence from before the correction is then later than every new token, and refuses its ID for the rest of the term.
By the code, `isResendExpected` also stays true for every fenced ID, which holds up its next lookup. A restart of the gateway begins a new term.

No fix was tried. A monotonic `startTime` alone would be unsafe: during the step, tokens (`Time.Sub`) would follow the wall clock and fences
(`time.Since`) the monotonic one, so an earlier call would pass a later fence. By the code, that already applies to a term that began before
the step, while the step lasts. Arrival times, tokens and fences need one monotonic source.
