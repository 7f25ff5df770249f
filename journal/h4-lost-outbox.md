# A lost outbox, or one with an unreadable manifest, was never rebuilt

Found by an independent test of the gateway. After `data/gateway/` was emptied under a running gateway, it answered 504 until a restart. With `EIO` on the manifest it did so for good.

Neither error was classified, so the gateway repeated the same call. A missing directory now makes a store unusable, and opening it again creates one. The manifest follows the
rule of all other files: it is damaged once both copies have failed twice. The incoming indexes share that code.

A repair that finds less than the outbox had now ends the reconciliation, so that the next one considers the checkpoint. Otherwise the gateway would have gone to history alone, since it
had seemed to lack nothing.

Cost: four consecutive read errors of the manifest discard an outbox that might have become readable again.

Tests: `TestOutboxThatIsLostWhileTheGatewayRunsIsReplaced`, `TestUnreadableManifestIsReplacedOnlyIfBothCopiesFailTwice`.
