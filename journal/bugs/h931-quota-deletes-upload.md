# A gateway at its quota deleted another gateway's upload

Found by the independent check of the fix for a [full volume](h840-full-checkpoint-volume.md), which caused it. No release has it.
One gateway's uploads failed with an injected `EDQUOT`, and the other's took over ten intervals. Its extents were deleted, and no checkpoint followed in 55 intervals, in both runs.

`EDQUOT` counted as a full volume, but a quota can apply to one user while another still writes. Only `ENOSPC` now permits deletion after a failed upload.
The same case then deleted nothing and published a checkpoint.

Cost: a directory at a quota is [not cleaned](h885-checkpoint-bucket-quota.md), as in the releases. By reading, a gateway on a full volume still deletes
what another has left uncommitted for ten intervals. If that one resumes at that moment, its checkpoint is incomplete until it uploads them again.

Test: `TestGatewayAtItsQuotaKeepsTheUploadsOfAnother`.

An independent check saw the test fail without the fix and the first case pass.
