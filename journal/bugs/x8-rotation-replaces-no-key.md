# X8: `keys rotate` succeeded and replaced no key

- **Found by** independent tests of the core and of the operator's tools.
- **Symptom.** After an interrupted rotation had come into force, or a backup with `*.key.next` was restored, the next `keys rotate` reported new keys. Leaked keys still paid.
- **Cause.** The command took the renaming of old `.next` files for its own rotation.
- **Fix.** It finishes the earlier rotation and then rotates again. That also retires `.next` keys that were never submitted, which may have leaked with the others.
  Keys from `--prepare` differ: other hosts hold only those, and a second rotation would stop their payments. If they are in force already, the command
  installs them and fails. A marker file names the unprepared case, so files of an earlier build count as prepared.
- **Rejected.** Always rotating again cuts off prepared hosts. Deleting old `.next` files loses the member's keys if their request is still in flight.
- **Elsewhere.** `members announce` had a like shortcut: [W30](w30-overridden-announcement.md).
- **Cost.** A repeat after an interruption uses two of the member's eight own changes. A repeat after a prepared rotation came into force exits with 1.
- **Tests.** `TestRotationAfterAnInterruptedOneRetiresEveryEarlierKey`. `TestInterruptedRotationLosesNoKey` asserted the false success, and now asserts the failure,
  the unchanged epoch and the next rotation.
- **Independent check.** Double rotations under load, also with the member's replica down and with mixed builds, lost no payment. The last own change showed
  [M71](m71-refused-second-rotation.md). The changed test is sound: the old assertion was the bug, and every other one remains.
