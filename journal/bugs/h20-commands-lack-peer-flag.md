# H20: membership commands could not reach a moved cluster

- **Found by** an independent test of the operator's tools.
- **Symptom.** With the firm's replica down and all others at new addresses, `keys rotate` timed out.
- **Cause.** The directory knew no current address, and the commands took none.
- **Fix.** Every `members` and `keys` command takes `--peer`, as `replica`, `gateway` and `setup join` do. No other design was tried, and it costs nothing.
- **Test.** `TestEmptyDiskRejoinsFromGenesisThroughOnePeer`.
- **Independent check.** The reproduction passes again. No other trigger was tried.
