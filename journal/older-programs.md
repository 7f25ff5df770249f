# Older programs

## Problem

Eight of 47 open bugs needed a gateway or replica of v0.2.0 or v0.3.0 beside the current build: W24, W252, W420, W421, W875, L860, L867 and X420. The wrong code was in
a released program, so no change could fix them. Protocol version 5 would have added another: a v0.4.0 gateway skips the instructions that it cannot decode, and omits payments.
A bank's review also objected that the last firm's restart activates a version with no way back.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| Which programs may connect? | All, as before; the last release only | The last release. Older running clusters upgrade through it. Stored data of every release still opens |
| How is v0.3.0 recognized? | By the wire version; by the protocol version in its hello | By the hello, because v0.3.0 and v0.4.0 both speak wire version 3 |
| How is v0.4.0 recognized? | By its protocol version; by a new wire version | By wire version 4, which later messages can use too |
| Where is a v0.4.0 client refused under version 5? | In TLS; after its hello | After the hello. The replica then knows the member, and epoch proofs stay available |
| Does that include the clients of other applications? | Yes; the application decides | The ledger asks for it. Other applications would gain nothing from the break |
| Is a v0.4.0 replica refused then? | Yes; no | No. It needs the connection to learn the epoch, and then stops with the reason |
| How does the refused program's operator learn why? | From the replica's log only; from a message | Wire version 3 has no such message. But its decoder quotes a hello's build name that has spaces, so the reason is sent as that name |
| Who reports `client_outdated`? | Every replica; the member's own | Its own. One forgotten gateway would otherwise alert 31 firms |
| When does a stored cluster of an old release reach version 4? | Once every voter has reported it; with any quorum | With any quorum, since no replica without it can connect. Gateways need it, so one absent voter had stopped all payments after a restart from v0.1.0 |
| What if a quorum votes past `--max-protocol-version`? | Stop, as v0.4.0 would; follow | Follow. The way back has ended either way, and stopping would spend one of the f faults |

## Limit

In a mixed cluster, an older program still reaches the replicas that run v0.4.0, and so keeps that release's bugs until they are upgraded.
