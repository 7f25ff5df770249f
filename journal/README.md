# Journal

Each page records one design decision: the problem, the options with their numbers, and what failed. A page describes the code of its day;
[the manual](../docs/README.md) describes the product. Notes on single bugs are in [bugs/](bugs/), most under their IDs.

## Ordering and timing

- [One clock, and one write a tick](one-clock.md)
- [The peak: flow control, windows and intervals](peak.md)
- [Where the protocol departs from the first design](protocol-design.md)
- [Reading the protocol against the code](protocol-review.md)
- [Bounds on the view timeout and the round trip](adaptive-timing.md)
- [One timing model](timing-model.md)
- [Short timeouts against spurious view changes](short-timeouts.md)
- [View timeouts that follow failed views alone](view-timeout-backoff.md)
- [Waits that no timeout rule can avoid](inherent-timing-bounds.md)
- [Independent check of the new view timeouts and fetcher](timing-review.md)
- [A fixed leader order, a shuffled one, or demotion](leader-order.md)
- [Leader placement](leader-placement.md)
- [Liars at the near sites](near-liars.md)
- [Gray failures](gray-failures.md)
- [Batch and block pacing](pacing.md)
- [Proposing at once or after acknowledgments](eager-proposals.md)
- [Votes that wait for payload, or certified availability](certified-availability.md)
- [Direct, striped, relayed or erasure-coded batches](dissemination.md)
- [Congestion collapse on thin links](congestion-collapse.md)
- [How certificates reach replicas](certificate-routing.md)
- [Vote routing](vote-routing.md)
- [A slow voter that every quorum needs](slow-needed-voter.md)
- [Signature verification](signatures.md)
- [Signatures and votes of one block](signatures-per-block.md)
- [Who checks client signatures](signature-subset.md)
- [Block time](block-time.md)
- [Clock steps](clock-steps.md)
- [The production event loop](event-loop.md)
- [Wake-ups and the fixed work of a replica](wake-ups.md)

## Rejoin and network

- [State transfer](state-transfer.md)
- [Filling a rejoiner's link without flooding it](fetch-scheduler.md)
- [What a rejoin costs the rejoiner and the voters](rejoin-cost.md)
- [The timeline of a rejoin](rejoin-timeline.md)
- [130 of 301 replicas rejoin at once](mass-rejoin.md)
- [Checkpoint interval](checkpoint-interval.md)
- [Start time](start-time.md)
- [Peer transport](transport.md)
- [Dialing, epochs in the handshake, and thin links](dialing.md)
- [Serving follows the uplink, and peers share the CPU](uplink-pacing.md)
- [Compressed batches against none](compression.md)
- [Fetching by progress instead of by guesses](progress-timeouts.md)

## Members and versions

- [Participants](participants.md)
- [Epochs](epochs.md)
- [Deciding epoch changes](governance.md)
- [Leftover proposals, and keys without a holder](vote-subjects.md)
- [What identifies a cluster, and who may write a genesis log](cluster-identity.md)
- [Key commands](key-commands.md)
- [The offline governance key](governance-key.md)
- [Older programs](older-programs.md)
- [The rest of protocol version 5](protocol-version-5.md)
- [Protocol version 6](protocol-version-6.md)

## Storage and history

- [Storage: one log, summaries, and paced snapshots](storage.md)
- [The cost of a log sync](log-sync-cost.md)
- [Keeping enough copies of the history](history-copies.md)
- [What a replica deletes, and what it trusts](deleting-and-trusting.md)
- [A stalled archive delays nothing else](archive-isolation.md)
- [Archives that a replica can attest, at any age](archive-lifecycle.md)
- [Reading history from untrusted replicas](untrusted-history.md)

## Execution and ledger

- [Acceptance: reserve, decide, record](acceptance.md)
- [The reservation feed](reservation-feed.md)
- [Execution after staging: cache misses and packed accounts](execution-cache-misses.md)
- [Staged execution and one hash pass](staged-execution.md)
- [Account table and snapshots](ledger.md)
- [Version 2 of the ledger](ledger-version-2.md)
- [Bounding the cost of execution by weight](execution-cost.md)
- [Execution must not depend on its process](execution-determinism.md)
- [Failures of an application](application-failures.md)
- [Divergence](divergence.md)
- [The business day, liquidity and returns](business-day.md)
- [Funding once across settlement agents](liquidity-ids.md)
- [Returns that pay the right party once](returns.md)
- [Statements: finding one member's day](statements.md)
- [Streams and statements that cost what the member has](member-index.md)
- [Encoding and indexing cancellations and refusal records](record-encoding.md)

## Gateways and clients

- [Review of the envelope](envelope-review.md)
- [The age of keys and owners](key-freshness.md)
- [What a successor knows of its predecessor's payments](successor-ids.md)
- [Backlogs, and the replica's priority over its gateway](gateway-priority.md)
- [The payment stream](payment-stream.md)
- [Private details](private-details.md)
- [Single payments in groups](single-calls-in-groups.md)
- [A gateway's waits for single payments](gateway-send-times.md)
- [Exactly once by payment ID](gateway-outbox.md)
- [Refusals as ordered records](refusal-records.md)
- [One rule for payment IDs](identifiers.md)
- [An ID index for a billion payments](id-index.md)
- [The cost of a gateway's indexes](index-cost.md)
- [Several gateways for one member](gateway-failover.md)
- [Checkpoints of a gateway's indexes](gateway-checkpoints.md)
- [What a gateway deletes and trusts](gateway-files.md)
- [A gateway after an outage](gateway-overload.md)
- [The cost and limits of the dispatcher](gateway-dispatch.md)
- [A response counts only if a gateway wrote it](gateway-responses.md)
- [Single HTTP payments](http-payments.md)
- [Tokens and the access log](tokens.md)
- [Token expiry and limits](token-limits.md)
- [Audit log](audit-log.md)
- [Client certificates](client-certificates.md)
- [Status requests and decisions in ISO 20022](status-requests.md)
- [Stated rules in place of guesses in payment files](file-rules.md)
- [Input that was ignored](ignored-input.md)
- [The CPU cost of clients, honest and not](client-cost.md)
- [Client failover without retry storms](client-failover.md)
- [Leaving a slow or silent origin before the timeout](client-hedging.md)
- [Timeouts that were not the origin's fault](client-false-timeouts.md)
- [How many replicas reply](client-replies.md)

## Operation

- [Health that means something](health.md)
- [Moving to a second site](second-site.md)
- [Whether payments settle](settlement-status.md)
- [Speed of init, export and submit](commands.md)
- [31 replica processes on two cores](demo-on-small-machines.md)

## Measurements

- [What the fixes of v0.6.0 cost](cost-of-the-fixes-of-v060.md)
- [The cost of each command](command-costs.md)
- [What the fixes of v0.4.0 cost](cost-of-the-v040-fixes.md)
- [Baseline](baseline.md)
- [Realistic load](realistic-load.md)
- [Benchmarks that resemble use, and delay without netem](comparative-benchmarks.md)
- [The cost of the load generator](load-generator-cost.md)
- [Where the time goes](time-table.md)
- [Single payments and the peak on separate machines](separate-machines.md)
- [Loss on distant links](distant-loss.md)
- [The fixes of rejoin and flow control at full size](fixes-at-full-size.md)
- [Figures of v0.5.0](figures-of-v050.md)
- [Figures of earlier releases and builds](earlier-figures.md)
- [Hot paths after protocol version 2](hot-paths.md)
- [The first release on one machine](first-release-performance.md)
- [The first release on separate machines](first-release-distributed.md)
- [Rejoin on separate machines](rejoin-measurements.md)
- [The timing model on separate machines](timing-measurements.md)

## Tests and checks

- [The Promela model](model.md)
- [Fault scenarios on real processes](fault-scenarios.md)
- [Liars as processes](liars.md)
- [What the simulator found](simulator-findings.md)
- [Searching for slow rejoins and long commit gaps](schedule-search.md)
- [Searching against requirements instead of formulas](search-bounds.md)
- [Do the tests notice a broken rule?](mutation-checks.md)
- [Evidence that late copies do not pay](client-record.md)
- [An hour that stands for weeks](soak.md)
- [Following the manual as a new user](newcomer-trial.md)
- [The final check of v0.5.0](final-check.md)
- [The final check of v0.6.0](final-check-of-v060.md)
- [The promises of v0.6.0, and their check](promises-of-v060.md)
- [Independent check of the promises](promise-check.md)
- [Independent check of the first release](first-release-promise-check.md)
- [Reading the caveats](caveats.md)
- [Intermittent test failures](intermittent-failures.md)
- [Weakened and intermittent fault tests](weakened-tests.md)
