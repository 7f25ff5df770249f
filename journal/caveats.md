# Reading the caveats

A warning in the docs can stand in for a fix. So each warning, limit and "not promised" was read with one question: does it hide a
wrong result, a loss or a leak under default settings? The README and the operator and integrator pages were read whole. The pages on
the protocol, timing, tests and performance were only searched for words such as "unless" and "cannot".

## Changed

| Caveat | What it hid | Change |
|---|---|---|
| "A shared archive is one copy, although status counts one for each replica" | A replica outside the share could be told to replace its disk, which leaves one copy. Not a default, but a wrong answer | Only the lowest-numbered voter with a catalog in an archive claims it |
| "The file is damaged, and no peer can replace it" | A restart every 2 s without end | Exit code 78 for invalid content. A missing or unreadable file keeps code 1, since a mount may come late |
| A reference above 140 characters "is shortened" | The payer learned how many creditors lack text, but not which | pacs.002 marks each payment. The text is still lost to the creditor; see below |
| "A directory of another format version is refused" | The log had new records and still called itself format 1. 446c0b1 opened an upgraded directory, wrote to it, and then failed with "malformed encoding", for which the runbook's remedy is to discard `data/` | Format 2, raised at the first open |
| `expired_date` for a return: "Send a new payment" | A late retry of a settled return gets the same reason, so the advice paid twice | The advice |
| Back up the keys "once" | After a rotation that backup has only retired keys, and it restores revoked tokens | The advice |

For the shared archive, an archive ID in each status would count exactly, but needs a message field and a way to agree on the ID. The
catalogs already show who shares. That errs towards too few copies: while the claimant is down, or if an archive was copied with
another member's catalog. It can count too many for 10 s after sharing begins.

For long references, refusing the file is the fault that shortening replaced, and the interface fixes 140 characters.

## Kept

| Caveat | Why |
|---|---|
| Plain `from_sequence` numbers of another cluster may be valid | A number carries no origin, and the call is released. Positions that this cluster never had are refused, and cursors name their cluster. Named tokens, which no released program has, must add the fingerprint to plain numbers. Only `gateway.token` can still send them alone |
| A dated ID can be used again after the window, with another date | That is other content. The same payment gets `expired_date` and the status `unknown` |
| A payment of version 1 is compared on fewer fields | History has no others. A difference in the new fields gives a repeat, marked as such. A UETR that version 1 discarded is not protected |
| `repeated` may be true in every answer | It never says "new" twice |
| Transfers without a claim can settle twice | Only in a trial cluster, which a file of accounts does not make by default |
| A new settlement agent must not resend its predecessor's IDs; each `pay` token of the agent can fund | There is no agent by default. Both are real risks once there is one |
| Only the returning gateway bounds a return | A member that bypasses it spends its own money |
| Day reports lose turnover after 35 days | History still has the payments |
| A token is revoked in one directory only; the access log drops lines and old files | The default is one gateway. Omitted calls are counted, and the log is no record of payments |
| A receipt "valid for its epoch only" exits with 0; a newcomer trusts retired keys | Old receipts must verify, and forging one takes more than f keys |
| `export` and `statement` trust the own replica; failed output must be discarded | The exit code is 1, and a diverged replica answers nothing |
| A difference in state alone shows at the next checkpoint | Answers need f+1 replicas |
| `history_complete` covers only the damage found so far | Every read is checked, and other copies exist |
| `--can-restart` and `--can-replace-disk` reserve nothing | Too many restarts only delay. More than f lost disks are outside the fault model |
| Undetected rollbacks, more than f faults, a new cluster that lacks the old IDs | Outside the fault model |
| A failed `Execute` keeps its changes | The error says so, and the replicas agree |
| The business zone ignores later changes of law | A motion sets a new rule |
| Secrets may have mode 0440; the admin port has no credentials | Defaults are 0600 and loopback. In an upgraded directory, no file with payment data was readable by others |
| Every member sees every payment; disks are not encrypted | The design |
| The other items under "Not promised"; size and rate limits | Delay, or a refusal with its cause |

## Checks

**IBAN countries.** The table of 89 had been written from memory. All 82 lengths in python-stdnum 1.18 agree. Of the 87 countries in
schwifty 2026.1.0's extract of the registry, all lengths and 85 bank code positions agree. For Jordan the extract gives the branch's
four digits as the bank too, and the table keeps the four letters before them. For Poland it gives only a branch of eight digits, which the
table uses. Honduras's length agrees with ibantools. Yemen is unchecked.

**The upgrade.** The stored clusters of 446c0b1 passed under 40 kill schedules. A larger one, with 600,000 payments, was killed under
load and then 60 times on the new build, during 67 starts of an outbox migration. Every ID executed once, and the four replicas verified
from block 1.

**Released interfaces.** No command, flag, flag default, metric or status field of 446c0b1 is gone. Its curl example pays a newly
opened account that is no IBAN, which is now rejected unless the payment names the member. The changelog has the step.
