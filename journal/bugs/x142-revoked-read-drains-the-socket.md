# A revoked read still delivered its socket's buffer

Found by an independent check of [revoked tokens](x4-revoked-tokens.md). A consumer stopped reading a stream or statement, and continued 3 s after its revocation. The gateway's machine sent it another 3.9 MB.

The token was checked between writes. That stopped neither a blocked write nor the data that the kernel had accepted.

Each open read now checks its token every 250 ms and at its end. If the token has ended and the socket holds unsent data, the gateway resets the connection.
A consumer that keeps up still gets the stream's `error` event. An answer that was complete before the revocation, or that a proxy holds, is not recalled.

The cost is a goroutine for each read. `TestRevocationResetsAReadWithUnsentData` fails without the fix.

**Independent check.** Its script passes on real processes, and a reading of the change found no fault.
