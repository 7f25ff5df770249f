# L3766: the manual's command overwrote the audit file of another gateway

An independent check of the audit log's file names restarted a replica's gateway and its standby together three times, and then moved the files of both to one destination as the manual said.
Ten of 15 settled payments had no line anywhere, in both of two runs. With 2 s between the two stops, none lacked one.

**Cause.** A name has only a number and a second. Gateways that are restarted together share both, and `mv` replaces a file of the same name.

**Fix.** The command passes `--backup=numbered`, so it replaces nothing whatever the names are. The manual also asks for one destination for each gateway.
A random part in each name was rejected, because a gateway of v0.5.0 would no longer continue the numbers ([L3745](l3745-audit-names-unknown-to-v050.md)).

**Cost.** A move that is repeated after an interruption keeps its partial copy too.

**Test.** `TestMoveCommandOfTheManualKeepsTheFileOfAnotherGateway` runs the command of the manual.
