# W832: a call in the accept queue paid after a 404

- **Found by** an independent test of the clients.
- **Symptom.** A caller without a fencing token sent a payment to a paused standby, and its close was lost. The payer answered a lookup with 404. The standby resumed, and the payment settled.
- **Cause.** The first call of a connection [counted from the accept](w1-payment-after-not-found.md#a-late-copy-on-an-open-connection), although the kernel had held it since before the fence.
- **Fix.** It counts from the TCP handshake. `TCP_INFO` gives the age of a socket to which nothing has been written.
- **Test.** `TestFirstCallCountsFromTheHandshakeOfAConnectionInTheAcceptQueue` fails without the fix. On real processes, the 404 now stays.
- **Cost.** One `getsockopt` for each connection.

The kernel counts in ticks of up to 10 ms, so the gateway subtracts 20 ms from the age. An overestimate would refuse a live caller that connects directly after its 404.
So this remains of W1: a connection whose handshake ends after the 404, or under 40 ms before it, and whose accept and close are both delayed. Systems other than Linux still count from the accept.

**Independent check.** The test fails without the fix, and the original case passes. On real processes, 600 payments on new connections directly after their 404 all got 200, at the payer and at a standby.
