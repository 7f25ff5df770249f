# X3506: the second site's rotation put in force keys that the first site holds

Found by an independent test of the operator's tools.

**Symptom.** The first site failed after `keys rotate --prepare` and the copy of the `.next` files. The second site's rotation exited with 0, and the first site paid and voted when it came back.

**Cause.** The command could not tell prepared keys of its own directory from copied ones.

**Fix.** `--prepare` records the inode number of `replica.key.next`. With keys that do not match that record, the command completes the rotation, and exits with 1 and the advice to run it again. The second run locks the first site out.

**Test.** `TestRotationWithCopiedNextKeysReportsThatTheirOriginKeepsAccess`.

**A gap in the first fix.** An independent check of the fixes copied the next keys with `cp` over those of the second site's own `--prepare`, which keeps the inode, and the rotation exited with 0.
The record now also holds the SHA-256 hash of the file, which covers a reused inode too (`TestNextKeysThatOverwriteThePreparedOnesCountAsCopied`).

**Rejected.** Rotating twice without asking. A firm with read-only mounts prepares in one writable copy and may rotate in another. Its replica would have lost its keys, and their only copy would have been a temporary directory.

**Limit.** A disk image keeps inode numbers, so the manual has such a site rotate twice.
