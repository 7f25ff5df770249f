# H3861: a slow `load_command` blocks `keys rotate`

An independent check of the fix of [H2038](h2038-gateway-cannot-load-next-key.md) found it. With a `load_command` that takes 4 s, well within its timeout of 10 s, every `keys rotate` of a participant failed. No release had this bug.

**Cause.** The paying gateway reported a load that was still running after 3 s as a failure. The command then deleted the next keys, so each retry began a new load.

**Fix.** The gateway responds with 202, and the command asks again until the load has ended or its own `--timeout` has. Each request keeps its 5 s, so a gateway that does not answer delays a rotation no longer than before.

**Test.** `TestRotationWaitsForASlowLoadCommandOfThePayingGateway`.
