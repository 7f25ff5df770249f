# Where the protocol departs from the first design

The starting point was a PBFT core with batches disseminated apart from the leader, a three-stage view
change (SUSPECT, timeout certificate, NEW-VIEW), certified checkpoints and recovery blocks. That part
stands. These are the changes, with the options that were weighed. They are paper arguments unless a
number is given; the simulator is their test.

## Lanes instead of expiring batches

Problem: a batch must be ordered at most once, a crashed origin must not leak quota, and censorship must
be detectable.

- **Expiry sequences** (first design). Needs a replicated set of ordered, unexpired digests in every
  snapshot, repacking on expiry, and a rule for timers that run past expiry.
- **Increasing numbers with gaps.** One integer per origin replaces the set, but a leader can order batch
  10 and skip batch 9 for ever, which no lane-level timer sees.
- **Strictly consecutive numbers with an incarnation** (chosen). A leader can censor only a whole lane.
  The incarnation lets a restarted origin abandon what it half-sent. The cost is an origin signature per
  batch, because otherwise a liar could forge the maximum incarnation and close a correct lane for good.

## Overdue reports instead of availability certificates

The first design collected a quorum of signed acknowledgments before a censorship timer started. With
lanes this needs a pinned batch per origin, and a pin left by a dead incarnation hides censorship of the
live one. Instead each replica reports what it holds and has fully checked, and the leader fetches and
proposes that without a quorum. A replica withdraws its report if it evicts the batch. Acknowledgments
became unsigned, cumulative hints. The price: a faulty origin can make followers fetch from the leader.

Wrong guess: one deadline per lane, restarted when the reported part commits. A slow leader then gets two
timeouts per batch. Each report now keeps its own time.

Overload looks like a slow leader. An adaptive window at the origin was rejected, because a slow leader
shrinks it and starves the heavy member. The deadline restarts only while the cluster commits at least
4 MiB of weight per timeout and the lane gets its share.

## Two fsyncs per block, not four

| Write | First design | Now | Why it is safe |
|---|---|---|---|
| Batch, before its acknowledgment | durable | written with its block | The leader proposes only what it holds |
| Proposal, before it is sent | durable | not waited for | A restarted leader never proposes in a view that it entered earlier |
| Block, before PREPARE | durable | durable | |
| Prepare certificate, before COMMIT | durable | durable | |
| Commit certificate, before the reply | durable | not waited for | A quorum holds the prepare certificate, so every later anchor includes the block |
| SUSPECT | durable | not stored | It promises nothing; a leader with a stuck disk can still hand over |

Writing batches with their block also keeps never-ordered batches of a flooding origin off the disk.

## Repair walks backwards

Forward replay needs a certificate at the end of every range, and backfilled history has none. Walking
back from one commit certificate along parent hashes needs one signature check for any distance, and the
same two requests serve a missing live batch, an anchor's ancestors and a long replay. Beyond 16,384
blocks only one hash per fetched range is kept, so memory does not grow with the outage.

## A quorum clock for deadlines

"Timers run only while a quorum is heard" has a race: at a cut, the leader may have been last heard one
heartbeat before the others, so its timer fires while the quorum still counts as heard. Deadlines are
therefore measured against the time at which a quorum was last heard, not against the present.

## Recovery requests name their predecessor

A faulty leader could replay an old recovery request to void the claims of a correct replica. A request is
valid only while the signer's table entry equals the one that it names.

## Catch-up targets come from certificates

The obvious target is the (f+1)-th highest committed tip. A tip can rest on a snapshot, or on a
descendant's certificate that a crash dropped, so nobody could prove it and a restarted cluster would
wait for ever. The target is the (f+1)-th highest sequence for which a commit certificate is held.

## Steps are level-triggered

Several rejoin bugs reported in other systems are a step that was tried once, too early. After every event
the node asks every state machine for the steps that the current state allows.

## A leader that throttles

Two reviews found the same hole: a faulty leader can delay every commit to just inside the deadline, or keep the
cluster busy with faulty origins' batches so that deadlines restart, and so hold correct lanes to about 128 KiB/s.

- A fairness rule between lanes does not help, since the leader can be fair at a low total.
- Rotating every leader under a lasting backlog would change views at the peak.
- Chosen: suspect a leader when f+1 lanes have seen long waits for six timeouts while this replica sees no
  saturation: moderate throughput, a fast disk, and round trips at their base.

Left open: a leader that throttles at most f lanes, or that keeps the cluster above 16 MiB per timeout, is not
replaced by this rule. The test covers the delaying leader; the combination with flooding origins is by argument.

## Headroom for a rejoiner

On separate machines, a leader that restarted at the peak caught up only when the load ended: its link was full
with live batches. That breaks the 10 s promise, so the cluster now slows down for it.

- Slowing the leader would build a backlog, which followers hold against the leader.
- A fixed cap would be wrong on any other hardware.
- Chosen: each origin halves its own admission while a peer stays behind and the load is heavy. The claim cannot be
  verified, so ten liars can halve the peak. They cannot affect a load under 12 MiB/s.
