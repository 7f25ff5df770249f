# No payment passed a load balancer while gateways could not reach each other

[Ordered records](../refusal-records.md) have since replaced the mechanism and the tests that this note describes.

Found by an independent check of the [fences](w1-payment-after-not-found.md), which had caused it. Through a round-robin nginx, `submit` made 1,777 calls in 10 s for one payment, and paid nothing.
7ebecb2 paid in 0.8 s.

Each resend reached the other gateway, which refused the token, claimed a term and issued its own.

A gateway now refuses the first call with a token of any other term by returning that same token, and claims nothing. The resend goes round until it reaches the issuer.
If the issuer is gone, the second call with that token proceeds. Such a token also makes the gateway check at once whether it is superseded. The first version of the fix
lacked that, and two superseded gateways exchanged some 500 tokens until their next poll.

Accepting a token of the previous term would be unsafe, since the new payer does not know that term's fences.

The cost is one more refused call at each gateway after a takeover or restart. `TestClientPaysThroughALoadBalancerOfGatewaysThatCannotReachEachOther` fails without the fix.
The tests of late copies now deliver each copy twice, so that the second still meets the fences.

**Independent check.** Up to eight concurrent runs of `submit` passed nginx to two and three partitioned gateways within 4 s. Three builds paid in order over TLS, and the README's payment commands and the curl and Node.js examples work.
One delivery of a late copy no longer reached the fences after a takeover, so the old helper was inapplicable. Two deliveries are at least as strict.
