# Tokens and the access log

## Problem

One token could pay and read every member's payments, changed only with a restart, and left no record of its use.

## Decisions

- **One file for each token, with a hash.** A single list would need a lock between commands, and one bad edit would refuse
  every caller. Tokens in the ledger would reach all of a member's gateways, but could not be revoked while the cluster is halted.
  The price is that a member copies the files.
- **Polling, and a reload when a secret is unknown.** Polling alone would refuse a token just after its creation. Reloads are
  shared and at least 20 ms apart, so wrong secrets cannot keep the disk busy.
- **A damaged file grants nothing, but an I/O error changes nothing.** Otherwise a shortage of file descriptors would stop all payments.
- **No call waits for the log.** Refusing calls that cannot be logged would make a full log disk an outage. Omitted calls are counted.
- **A call is logged when its answer begins,** or a stream that stays open for days would be absent.

Two leaks to `read-own` were not payments at all: 403 against 404 showed which accounts exist, and the refusal of a stream's
`from_index` gave the number of instructions in a block.

## Cost

Single runs on a shared 32-core AMD EPYC virtual machine, outside an HTTP server. Authenticating and logging a call take 0.9 µs
(`BenchmarkAuthenticateAndLog`). With writing, rotation and compression, 900,000 calls took 2.3 µs of CPU each, which is 5% of
a core at 20,000 calls a second. A file of 64 MiB compressed to 4.8 MB.
