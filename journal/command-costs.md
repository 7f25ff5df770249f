# The cost of each command

`scripts/bench-gateway VIEWSYNC commands 4 ROWS` ran once for each column, with four replicas and the command on four shared CPUs, and data on tmpfs. Figures are seconds.

| Command | 1,000 payments | 1,000,000 | 1,000,000 in v0.4.0 |
|---|---|---|---|
| `submit` / the same file again | 0.05 / 0.05 | 10.2 / 11.0 | 14.6 / 62.2 |
| `statement` as CSV / camt.053 | 0.04 / 0.04 | 1.9 / 4.3 | 1.5 / 3.2 |
| `GET /v1/stream`, all / the quarter that is incoming | 0.02 / 0.06 | 5.5 / 1.4 | 5.1 / 1.1 |
| `export payments` | 0.03 | 1.2 | 1.1 |
| `receipt get` / `receipt verify` | 0.02 / 0.02 | 0.02 / 0.02 | Not run |
| `verify` | 0.10 | 0.9 | Not run |
| A pacs.004 file that returns a quarter, by ID / by position | 0.14 / 0.06 | 23.0 / 15.2 | Not run |

**The worst gap** was a return by ID: 93 µs, against 10 for a payment. The gateway was idle for a quarter of that time. Each 1,000 returns waited for an ordered read, then for the index of
incoming payments to reach that block, and then for their commit. A segment that is fast now lets the next one be four times as large. For 124,000 returns, that took the command from 11.6 to
8.1 and 8.5 s by ID, and from 7.6 to 6.6 s by position. With distant replicas it saves two round trips of the cluster for each segment.

**Wrong guess.** The first rule grew after any fast segment. The repeats at the start of a retry are always fast, so a slow batch would have made no progress.

What remains is CPU time with a flat profile: 19 µs for each of the command's two passes over the XML, and 50 in the gateway, of which the lookup of the original is a third.
