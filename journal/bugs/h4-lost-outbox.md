# A lost outbox, or one with an unreadable manifest, was never rebuilt

Found by an independent test of the gateway. After `data/gateway/` was emptied under a running gateway, it answered 504 until a restart. With `EIO` on the manifest it did so for good.

Neither error was classified, so the gateway repeated the same call. A missing directory now makes a store unusable, and opening it again creates one. The manifest follows the
rule of all other files: it is damaged once both copies have failed twice. The incoming indexes share that code.

A repair that finds less than the outbox had now ends the reconciliation, so that the next one considers the checkpoint. Otherwise the gateway would have gone to history alone, since it
had seemed to lack nothing.

That discarded an outbox after a transient error, so the errors must now [last for 20 s](l101-transient-manifest-error.md).

Tests: `TestOutboxThatIsLostWhileTheGatewayRunsIsReplaced`, `TestUnreadableManifestIsReplacedOnlyIfTheErrorLasts`.

## Independent check

Both first cases pass. Read errors for 2 s [discarded an intact outbox](l101-transient-manifest-error.md), which is fixed. The test that required that discard was replaced.
