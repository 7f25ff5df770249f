# X3105, with X2025: restrictions of tokens failed open

Independent tests of the gateway's access control found three cases on real clusters.

| Symptom | Cause |
|---|---|
| A token for 5,000.00 paid 900,000.00 through a gateway whose copy of the file lacked its last lines | Every restriction was optional, and followed the hash of the secret |
| A token for 5.00 and one account cancelled, accepted and rejected payments of 50,000.00 | Cancellations were exempt by design, and decisions had no check |
| A client of a removed authority kept paying while the gateway's own key failed to load | One failed reload skipped the other |

## Token files

| Option | Result |
|---|---|
| A checksum or an end marker | Rejected. Gateways of v0.5.0 refuse an unknown key, so no new token would work at a member's older gateways. In a comment, the marker would protect only upgraded ones |
| The hash as the last line, and the restrictions as inline tables before it | Chosen. It is the same TOML document, so v0.5.0 reads it, and refuses each truncation too |

A file that v0.5.0 wrote and that is cut after its hash equals, byte for byte, the file of an unrestricted token, which must load. No reader of that
file alone can tell them apart. Another gateway's copy can. A gateway that reads a file in the old layout adds a marker for each restriction,
a hash of its name and the secret's hash, to the set of revocations. That set is already exchanged, stored, and relayed by v0.5.0. A file that lacks a marked restriction
grants nothing and cannot be rotated, and works again once it is complete. Letting the paying gateway apply its own file was rejected: it protects only one direction,
and two gateways may have different tokens of one name.

What remains has no fix: a file of v0.5.0 whose complete form no upgraded gateway in contact has ever read. Removing a restriction by hand from such a file now
counts as a truncation.

## Cancellations and decisions

`findLimitViolations` checks the rows of every entry, and no longer exempts a cancellation. A saved transfer still gets its outcome. `orderDecisions` is the only way
to a decision, for JSON and pacs.002, and checks the amount and the creditor, which may be in the envelope. `Decide` no longer resolves positions itself, since a
payment that was reserved between the two searches would have passed unchecked.

A limited token can still use up any ID with a payment within its limits. A paying gateway of v0.5.0 applies no limits to the cancellations and pacs.002 that it is forwarded.

## Client authorities

The two files reload independently. The same mistake had two more instances: a file that was emptied or deleted kept its old authorities, and an open connection
outlived its authority. Now nobody is trusted while the file is unusable, and each request checks that a key of its chain is still in the file. Comparing keys lets a renewed
authority keep its connections. An unusable file gives 503 and not 401, because it may be in the middle of a copy.

Cost: a map lookup for each request with a client certificate, and opening the envelope for each decision of a token with a list of accounts.

Tests: `TestNoTruncatedTokenFileLoads`, `TestTruncatedFileOfAReleaseGrantsNothingOnceAnyGatewayHasReadItWhole`, `TestTokenLimitsApplyToCancellations`,
`TestTokenLimitsApplyToEveryWayOfDeciding`, `TestRemovedAuthorityEndsWhileTheGatewaysKeyFailsToLoad` and `TestEmptyAuthorityFileTrustsNobodyUntilItIsRepaired`.
`TestTokenLimitsHideNoOutcome` asserted that a limited token cancels a larger unsent payment, which was the bug. It now asserts that for a cancellation that is already saved.

## An independent review of the argument

It holds. `tokens create` of v0.5.0 wrote two files, with and without `--max-amount`: apart from the hash, the unrestricted one is a prefix of the other, and ends at a line break. Only refusing every file of v0.5.0 that has no restriction would
close the case, and that would stop such tokens at the upgrade.
