# Clock steps

## Problem

Block time is the median of a quorum's clocks and never decreases. When f+1 clocks stepped 9 days ahead for 2 s, it moved
for good: days closed, today's payments were `expired_date`, and IDs left the duplicate window. A clock that was 20 hours
off showed nowhere, so nobody would correct the first f.

## Options

They were compared by argument.

| Option | Verdict |
|---|---|
| Bound the advance of block time per block | A new execution rule, and time would lag after every idle period or halt |
| Sign no reading after a step | One faulty time server would stop ordering on every machine |
| Compare with Go's monotonic clock | It stops during a suspension, which would look like a step |
| **Sign the last trusted time plus the elapsed `CLOCK_BOOTTIME`; adopt a step after an hour** | Chosen. No message changes, and nothing is stored |

The hour alone also delays a correction: a replica that started 20 hours off would sign the wrong time for another hour after
NTP had repaired it. So a step is adopted at once if it moves the clock to a time that a quorum already claims. Statuses carry the
trusted time, so replicas that step together do not confirm each other. f+1 claims would not do: f Byzantine replicas and one
that restarts during the step would move all others.

The tolerance of 2 s lets a leap second pass. A status was sent between its echo and its arrival, so only the part of an
offset outside that interval counts as skew, and a slow link raises no alarm.

## Other users of the clock

| User | Effect of a step | Change |
|---|---|---|
| `submit` | Ahead: a file with future dates passed validation, and only its other rows were paid | The ledger's business day decides whenever the gateway answers |
| A standby's lookup | Back: it could answer from a record that had left the window | It uses the same filter |
| Closing an idle day | Ahead: one extra read every 5 s. Back: another member's gateway closes it | None |
| The overlap of a rotated token | It follows the machine's clock, as does the command that sets it | None |

No command or gateway derives a payment's date from its clock.

## Limit

More than f machines that [reboot during a step](bugs/w19-start-during-clock-step.md) can still move block time.
