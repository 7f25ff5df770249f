# L220: the check before a removal approved losing the only online copy

**Found by** an independent test of the operator's tools.

**How it showed.** Four of five firms kept their archives offline. At the fifth, `status --can-replace-disk` exited with 0, and after its removal a new gateway could not pay.

**Cause.** That check covers the data disk, so it counts an archive elsewhere. A leaving firm takes its archive with it.

**Fix.** The check before a removal is now `status --can-remove`, which also requires a quorum of other copies of each archived block.

**Rejected.** A stricter `--can-replace-disk` would refuse safe replacements. If voters waited for a block that one replica claims, a faulty one could block its own removal.

**Cost.** A shared archive is one copy, so the answer is no even if that archive stays.

**Test.** `TestRemovalCheckDiscountsTheOwnArchive`.
