# Fences failed when the clock stepped past 2157

Found by reading the code for [R921](r921-gateway-after-step-past-2157.md). An independent check then showed it on real processes. Controls with a step to 2155 passed.

| Clock that stepped to 2159 | Result |
|---|---|
| The payer's, during its term | A call with a token or an idle connection from before a 404 settled after it. Calls through a standby got 504 |
| The payer's, before its term | After the correction, the resend of a fenced ID was refused |
| A standby's | After the correction, a call on a connection from before a 404 settled after it |

After 2157, `time.Now` has no monotonic reading. Tokens (`Time.Sub`) then followed the wall clock and fences (`time.Since`) the monotonic one, so an earlier
call passed a later fence. In a term that began during the step, the correction made the term's age negative.

The start of a term, a standby's estimate of it, arrival times and tokens now come from `wallclock.GetMonotonicTime`: the start time of the process, which
[has a monotonic reading](r820-start-after-2157.md), plus the time since. Forwarded deadlines use the same clock. No format changes, and no cost was measured.

With the fix, late copies were refused and resends settled in all three cases, and with both clocks stepped, in one run each.
`TestFenceInstantsAreMonotonicWhenTimeNowIsNot` fails without the fix. It cannot step the clock, so it asserts the monotonic readings; the idle time of a
connection and forwarded deadlines were checked only on real processes. It replaces an expected failure that overwrote `startTime` with a value that can no longer occur.

Clamping a token to the age of the term was tried and dropped. A late copy on an idle connection still settled, and then did so after the correction too.

An independent check saw the test fail without the fix, and accepted the replacement. On real processes, with steps of 2 s to 3 days in both directions
and 20 takeovers, 480 late copies were refused, except for 28 without a token after a takeover ([W1](w1-payment-after-not-found.md)), as before the fix.
It found the same mistake in the token authenticator: [X965](x965-tokens-after-step-past-2157.md).
