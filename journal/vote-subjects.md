# Leftover proposals, and keys without a holder

In version 2, a `propose` that arrives after its change is decided opens a new proposal, and further late commands approve it. Eleven such approvals and ten
faulty members could restore a settlement agent that a quorum had since revoked.

| Option | Problem by itself |
|---|---|
| A repeat returns the decided proposal | A faulty proposer picks a short lifetime or another spelling, so nothing matches. Appointing the same agent again must stay possible |
| A decision closes the open proposals on its subject | A repeated command still looks like a new vote, and a motion that is not idempotent can apply twice |
| Each proposal signs the decision that it follows | Not built. It changes the request format, so no released command could vote in version 3 |

Version 3 has the first two. A repeat matches only the latest decision on its subject. The command signs nothing for a change that is already decided, so a request can open a
leftover only if it was signed before one decision and ordered after the next.

- Closed proposals are deleted. Keeping them would let ten members add 320 to the state at every decision, outside their limit.
- A rotation or announcement closes nothing, or a member could veto its own suspension.
- A decided change that is overridden before its epoch stays pending until some epoch ends, because replicas may have signed it. The later decision is enacted last either way.
- Version 2 did not record the order of decisions, and the overriding one may have expired. So the activation deletes all open proposals.
- Without `MotionClassifier`, all motions have one subject. The first word would be wrong for a pair such as `enable x` and `disable x`.

## Possession

A suspension replaces a replica key with its hash, and keys must be unique. A joiner that listed that hash as its client key made the member impossible to suspend.
Each new key now signs all three keys of its descriptor. The proofs travel in the action's existing list of signatures, and stand in comments of the descriptor, because a4ee3aa refuses
an unknown key or format and may have to propose a newer joiner. Keys from genesis or version 2 have no proof in the state, so a suspension also hashes again until its key is unused.
