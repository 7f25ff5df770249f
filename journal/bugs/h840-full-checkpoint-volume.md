# A full checkpoint volume was never cleaned

Found by an independent test of the operator's tools. Replaced objects filled a volume once, and no checkpoint followed, although a complete one would have fitted.

Only a gateway whose publication had succeeded deleted objects, and the publication needed their space. A gateway whose upload finds the volume full now
deletes too, after the same ten rounds, and also after a restart. It keeps the objects of the committed checkpoint and of the one that it is uploading.

Deleting after every failure was rejected: a gateway with a local fault would delete the uploads of the one that takes over. S3 has no standard error
for an exceeded quota, so a bucket with a hard quota is not covered. Nor is a volume too small for the committed checkpoint and its successor.

Test: `TestFullStoreLosesReplacedObjectsAndAcceptsCheckpointsAgain`.

An independent check saw the test fail without the fix and the first case pass. It found that [a gateway at its quota deleted another's upload](h931-quota-deletes-upload.md).
The test failed 85 of 150 runs with the race detector on a busy machine, because it counted the temporary file of a canceled upload. It now waits for that upload.
A second independent check found it as strict as before: it fails if a full volume causes no deletion, an early one, or that of a committed extent.
