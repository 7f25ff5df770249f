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

## A start without evidence

A quorum that [reboots during a step](bugs/w19-start-during-clock-step.md) has the same inputs as one that returns from a long halt. Trusting the clock closed 40 days for good.
Each inference that narrowed this caused the next bug: [W120](bugs/w120-starting-replicas-confirmed-a-step.md), then [H120](bugs/h120-slow-clocks-at-a-start.md). Only an operator
knows which case it is, so the replica now asks.

| Option | Verdict |
|---|---|
| Sign no time until an operator confirms | Ordering would not resume by itself |
| **Over 25 hours ahead of the newest block, sign that block's time plus the elapsed time until peers or the operator prove the clock** | Chosen. An idle ledger commits a block a day, so no ordinary restart needs a confirmation |
| Also delete the check against peers and `clock.json` | About 150 lines fewer, but any restart during a step of under 25 hours would close a day. The file is a recorded fact, and spares the confirmation after a halt without a reboot |
| Claim no time in a status until the check has ended | Dropped before it was built. A v0.4.0 replica with an empty disk takes f+1 claims of 0 for slow clocks, and follows them to 1970. `Status.Voting` already says that the check has ended, so only voting peers prove a time |
| Adopt any step after an hour, as before | A start beside correct peers would then be protected for an hour, and one without them for good. Waiting now adopts at most 25 hours |
| A quorum's claims prove a distant time | 20 of 31 operators would have to confirm. f+1 readings can already move a median, so f+1 claims are as safe |

The command takes the current time as an argument. A bare "yes" would be typed without looking, and the wrong answer is irreversible.

**H120.** A replica that signs its peers' time now claims its own clock, if that is within 25 hours of the newest block. Corrected slow clocks then find a quorum. This had been
rejected because rebooted replicas would prove a wrong step to running ones. So a clock that a quorum has once agreed with is moved ahead by no claim, only by blocks, the hour or the
operator. That replaces the wait of 20 status intervals. Only such a clock is saved in `clock.json`. Peers also see the true offset of a wrong clock again.

**A wrong guess.** The trusted time first followed the newest block also without a quorum. A clock that had been corrected by an hour then reported a step of 3 s, the age of that block.

## Leads below 25 hours

[Reboots in turn](bugs/w19-rolling-reboot-during-clock-step.md) have evidence, and now use it. Simultaneous reboots have none. Take a quorum that stops at time T, and reboots with clocks that read T + 20 h.
In one run 20 hours have passed, and in the other none. Disks, boot clocks and messages are equal, so every rule acts alike in both. A rule that holds block time back in the second run
answers `future_date` in the first, where nothing is faulty, until operators act. `TestHaltOfADayNeedsNoConfirmation` forbids that. The bound on the lead is therefore exactly the longest halt
that ends by itself, and lowering it trades one bug for another (H2031). These options were compared by argument:

| Option | Verdict |
|---|---|
| An hourly block, and a bound of about an hour | Every power cut of over an hour would need f+1 operators. A lead of an hour still closes a day early near the cut-off, and a cluster with replicas of v0.5.0 would not be sure of the hourly block |
| Ignore a lead of over an hour, and adopt it after an hour | Needs no operator, but after every such halt payments with deadlines, and those of a new day, would fail for an hour. It helps only if the clocks are corrected within that hour |
| A time in the genesis | It changes the cluster's configuration format and helps no existing cluster. A cluster that first starts over 25 hours after its set-up would need confirmations, and the time would come from one of the same clocks |

## Limits

- More than f machines that reboot up to 25 hours ahead can move block time by that much, unless each finds a quorum of peers that keeps the correct time, and has a block on its disk.
- The genesis block has no time, so the first start of a cluster has no bound.
- If the newest block is over 25 hours old, correct clocks that start beside f+1 slow ones need the confirmation.
