# M3402: `paymentclient` ignored a renewed certificate, and kept a slow stream

An independent test of the clients found three faults.

| Symptom | Cause | Fix |
|---|---|---|
| After a renewal, every payment failed once the first certificate had expired | `Open` read the file once | Each handshake reads the certificate, and the key after a change. While the files do not match, the earlier pair is used |
| With `GetClientCertificate`, one payment on each open connection was refused at the expiry | A 401 that concerned one connection ended the call | Such a client repeats a request once, on a new connection. Closing the idle connections would not do, since busy ones return to the pool |
| Through a default HAProxy, 32 callers settled a sixth of what 4 did | HAProxy holds each chunk for 200 ms, and only a stall of 1.5 s ended the use of the stream | A new stream times an invalid line. If that takes 100 ms longer than a request four times, the calls stay single requests |

Comparing the latency of real payments was rejected, because it varies with the cluster's load by more than the proxy's delay.

**Tests.** `TestClientFollowsTheRenewalOfItsCertificate` and `TestConcurrentCallsUseNoStreamThatAProxyDelays`.

**Cost.** One round trip in the background before a stream is used. With a client certificate, an invalid token is refused twice.
