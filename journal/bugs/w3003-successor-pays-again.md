# W3003: a successor paid again what its predecessor had paid

- **Found by** an independent trial as a member bank, and an independent check of recorded client histories.
- **Symptom.** After the move from participant to replica, a resent payment settled twice, and the stored cursor skipped unread payments. A new settlement agent's lookup
  gave the final 404 for a funding whose resend it reported as settled.
- **Cause.** Submissions, lookups and streams read only the payments of the gateway's own member number.
- **Fix.** They continue among the predecessors' payments. [The design](../successor-ids.md) has the options and what remains.
- **Cost.** A successor's payments wait until its gateway has indexed the predecessor, and then take a second index lookup for one duplicate window. An index of a former member
  from v0.5.0 is rebuilt once. A gateway of v0.5.0 refuses a successor's cursors that precede the removal.
  Without a predecessor, no cost was measurable: four replicas with their gateways took 16.1 to 17.8 s of CPU time for 200,000 payments before, and 16.4 to 17.5 s after (three alternating runs each, on a busy machine).
- **Wrong guess.** The poll for predecessors seemed to start the index early. It ran only in a cluster that had retired a replica, so never after the removal of a participant.
- **A mistake in the first fix.** A lookup by ID returned the predecessor's payment with 200, and left it to the caller to check `member`. An independent check of the fixes showed that another firm's
  `FindByID` then reported its own lost payment as settled. Such a lookup now gets 503, or the non-final 404 with `fence=false`, and a pacs.028 without a UETR gets `PDNG`. A new status or 409 was rejected, because
  existing programs take only 5xx as certainly undecided. The cost is that the same firm must resend, cancel or use the UETR, and that `FindByID` retries until its context ends. `requireUndecidedLookup` checks it.
- **A gap in the first fix.** The same check found the final 404 for a funding that protocol version 3 had evicted or rejected, because the lookup asked only the ledger. It now continues in the index that resends use.
  The ledger's response says whether the caller is the agent, so no other member reads that history. While it is offline, the agent's fenced lookups of unknown IDs get 503 like its fundings, until
  `gateway.early_liquidity_ids` is set (`TestLookupOfANewAgentDoesNotDenyAFundingThatVersion3Forgot`).
- **Tests.** `TestParticipantMovesToAReplicaWithoutPayingTwice`, and those of `internal/gateway/inherited_ids_test.go`.
- **A false warning.** An independent check showed that the new claim after a reassignment made the successor's only gateway report `gateway_contention` for 10 s. The gateway took every end of its session for another gateway's claim.
  It now reports contention only if the claim that it replaces is not its own (`TestClaimAfterAReassignmentIsNoContention`). A gateway of v0.5.0 still reports it.
- **Undated payments from before the window** still settled again after the first fix, as its own expected failure showed. A [second index](../successor-ids.md#undated-payments) now holds them.
  It costs a successor one more index lookup for each payment, for ever, if its predecessor has any undated record. Its undated payments wait for that index once at each gateway, also after the upgrade of an existing successor.
  The index is in no checkpoint, so a lost disk needs those blocks again. An independent check moved them offline: `status --can-replace-disk` succeeded, and with the new disk undated payments and lookups of unknown IDs waited until the files were back.
  The gateway now probes the oldest of those blocks, reports `gateway_recovery_history_offline`, and so fails that command (`TestStatusNamesAnOfflineBlockWithAnUndatedPaymentOfAPredecessor`). The wait itself remains.
  On five real replicas with business days of 3 s, all 600 resends of a removed voter's payments settled again before the fix, and none after it, also after a restart. Building the index and repeating them took 1.4 s.
  Tests: `internal/gateway/inherited_undated_test.go`.
- **A resend with a later date** settled again while the index of the window was incomplete. It now [waits like any other payment](../successor-ids.md#while-the-index-is-built), which costs a successor its dated payments
  for the whole build, also on the days after the removal. `TestResendWithALaterDateWaitsForTheIndexOfAPredecessor` was expected to fail. Another test required the exemption, and now requires the wait.
- **An undated payment that gained a date** settled again while the index of undated payments was incomplete, because dated payments waited for that only 10 s. They now wait like any other,
  so an offline block with an undated record of the predecessor stops all of a new successor's payments, with an error that names it, except after an [earlier takeover](h3822-upgrade-stops-an-earlier-successor.md). An exemption for the successor's own accounts was rejected: a bank code can be
  mapped to such an account, and the same firm has none. Test: `TestResendThatGainsADateWaitsForAnOfflineUndatedPaymentOfAPredecessor`, which replaces one that required the exemption.
- **A resend between the removal and the motion** was finally rejected as `not_authorized`, and a cancellation succeeded, although the payment had settled. The successor's own record then hid the predecessor's for good.
  In protocol version 6, the ledger gives `duplicate_id` to both if the debtor belongs to a former member. That reason uses up no ID, has the status `unknown`, and is known to gateways of v0.5.0.
  A check in the gateway would have needed the owner of every debtor. Test: `TestResendBetweenTheRemovalAndTheMotionHasAnUnknownOutcome`.
- **A lost disk** needed the blocks of the index of undated payments again. Both indexes of a former member now have [a checkpoint](../successor-ids.md#undated-payments), and the probe for an offline block skips a published one.
  Test: `TestSuccessorRestoresTheUndatedPaymentsOfItsPredecessorWhileTheirBlocksAreOffline`, which was expected to fail.
- **A key rotation while the gateway was stopped** needed them again too. Four real replicas showed it: payments got 504 and fenced lookups 503 until the files were back. The gateway now proves the index against the ledger's digest.
  For that, the index also holds the predecessor's other undated records. It is read from history as before if it exceeds 512 MiB, since the proof sorts it in memory, or has payments of version 1, which no digest covers.
  Test: `TestIndexOfUndatedPaymentsOutlastsAKeyRotationWhileItIsClosed`, which was expected to fail.
