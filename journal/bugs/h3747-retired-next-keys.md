# H3747: retired next keys blocked the rotation at a second site

An independent test of the operator's tools found it. A firm refreshed its second site by copying files over it, once between `keys rotate --prepare` and the rotation. The `*.next` files stayed there.
After a later rotation and copy, the first step of the move to that site failed at every attempt with "the change is not valid in the current state", and advised keeping those files.

**Cause.** The command proposed any next key that was not in force. The cluster never takes a retired key again.

**Fix.** `keys rotate` and `--prepare` first rename each next key that the member has had and no longer has. Deleting it was rejected, because a gateway key that a vote has retired may have no handover.

**Test.** `TestRotationSucceedsBesideNextKeysThatAreRetired`, for a voter and a participant.
