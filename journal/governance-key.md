# The offline governance key

**Problem.** A vote was signed with `client.key` and `replica.key`, which are both on the server. A break-in there could approve a removal or a motion, and a bank's review asked for dual control.

## Where the key is recorded

| Option | Result |
|---|---|
| In the epoch's configuration | Rejected on paper. Every epoch proof and receipt would grow, and so would the formats that outside verifiers read, for a key that only execution checks |
| In the governance state | Chosen. It takes 40 bytes for each member up to the last one with a key. Snapshots and `verify` cover it with no further code |

## What the signature covers

- **Not the request's slot.** The online signature names a session and a number, which do not exist yet when a vote is prepared. A count of the member's votes replaces them.
  A timestamp in its place would allow several prepared votes, but would make their order depend on the clock of the server that is not trusted.
- **The change, not only the proposal ID.** The ID is the digest of a request that the offline machine never sees. A compromised server could show one change and attach the ID of another.
  The cluster therefore rebuilds the statement from its own copy of the proposal, and the offline description uses only signed fields.
- **The epoch and an expiry.** The count alone prevents a replay. These two bound how long a server can withhold a signed vote. The cost is that any member's rotation voids a prepared vote.
- **Withdrawals too.** Otherwise a break-in could veto by taking approvals back.

## Recovery

A quorum can set any member's key, as it can already replace that member's other keys. The `keys` vote leaves the governance key alone, since it follows exactly the break-in that the key is meant to outlast.
A member's own change closes no open proposal on its key, or an attacker could veto the recovery. With more than f keys lost, no quorum can vote again. A time-locked reset by the online keys would
repair that, but would also give an undetected attacker the vote, so there is none.

## Limits

The key guards votes, not consensus. Replica keys still sign epochs, so more than f compromised servers break safety as before. Rotation and announcements stay with the online keys, because disaster recovery needs them at once.
