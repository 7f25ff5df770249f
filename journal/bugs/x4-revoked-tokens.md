# X4: a revoked token still worked

**Found by** independent tests of the clients and of suspected faults.

**How it showed.** It paid with a body that followed the revocation by 20 s, read 3.8 MB of a slow stream, paid at the standby, and paid while its rotated file was unreadable. A rotation or a restored backup recreated it.

**Cause.** A token was checked once for each call or page, and a revocation was only the absence of one file.

**Fix.** 

- The token is checked again when the body is complete, before the answer to a read, and after each 32 KiB of it.
- After a read error, a token remains only if `stat` shows the same file. That needs no descriptor, so a full descriptor table still revokes nothing.
- A revocation or rotation records the hash of each ended secret. Gateways exchange that set with their probes, and it overrides token files.
- A revoked `gateway.token` cannot be rotated.

**Rejected.** Letting the paying gateway check forwarded calls: a token may exist only at the standby, and reads are not forwarded.

**Limit.** A gateway that reaches no other learns of a revocation when it does again.

**Cost.** One map lookup for each check, and an empty file for each ended secret.

**Tests.** `gateway/revocation_test.go` with `TestRevocationReachesTheOtherGatewayAndOutlastsItsRestart`, `TestReplacedTokenFileThatCannotBeReadGrantsNothing`, `TestRestoredTokenFilesReviveNoSecret`, `TestGatewayRunsWithoutTheInitialToken`.

**Independent check.** The original cases pass, although a stream's blocked write still delivers up to 64 KiB. A revocation [missed idle and starting gateways](x60-revocation-misses-a-gateway.md), now fixed. The changed tests only add assertions.
