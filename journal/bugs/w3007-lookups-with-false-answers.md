# W3007: a lookup got a false 404 after a redirect, and `null` at an old standby

Independent tests of the gateway and of the upgrade found both.

## A base URL with a trailing slash

The lookup of the settled `INV/2027/001` at `//v1/payments/INV%2F2027%2F001` ended in a final 404. The router matches the escaped path, and the redirect
with which `http.ServeMux` cleans a path escaped that again, so the client followed it to another ID.

The gateway now drops empty segments itself and never redirects for a path. It does not resolve dot segments: `/v1/payments/./receipt` would otherwise look up the ID `receipt`,
which is the same false answer. Test: `TestUncleanPathNamesTheSamePayment`. A clean path costs one `path.Clean`, which allocates nothing.

## A standby of v0.4.0 under protocol version 5

Replicas refuse such a gateway, but the upgraded paying gateway still served its remote calls. The standby could not decode the compact records, and answered lookups with 200 and `null`.

The paying gateway now refuses every remote call from version 5 on, and any whose outcome has a compact record, since the activation may fall into the call.
Test: `TestReleasedStandbyIsRefusedAfterTheActivation`.

**Cost.** Payments through such a standby fail too, until it is upgraded. Serving only those was rejected: the resend of a cancelled payment failed there for ever,
and the standby's readiness check would keep it in a load balancer.
