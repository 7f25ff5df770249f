# A gateway with a retired key reported that it was paying

**Symptom.** After a rotation, a separate gateway without the new key kept the role `paying` and blamed the replicas. The member's other gateway reported that a loss of its disk would not stop payments.

**Cause.** The epoch closed the session, but an idle term sends no request, so it never saw the error. It kept answering the standby's probes. Its polls failed because no replica answers a retired key.

**Fix.** The health check ends a term whose key is retired, and the retired key comes first among the causes of `gateway_cannot_pay`. `TestIdleGatewayWithARetiredKeyStopsPayingAndSaysWhy` timed out before the change.
