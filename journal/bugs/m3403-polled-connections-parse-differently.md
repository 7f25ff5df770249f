# M3403: a used connection had another HTTP parser than a new one

Independent tests of the payment stream and of suspected faults found two differences once the poller had adopted a connection.

| Symptom | Cause | Fix |
|---|---|---|
| A line break after a body, which RFC 9112 tolerates, got an unsolicited 400 and closed the connection | The poller returned it to net/http as the start of a new connection | The poller, and a returned connection, skip line breaks before a request |
| A space in a header's name, a malformed `Host` and the marks of a batch sequence settled, where a new connection refuses them | fasthttp accepts more than net/http, and a group ignored the pin | The poller delivers only a header that is plainly valid, and leaves any other to net/http. A payment with a pin leaves its group |

The check is a short list of what is allowed, so a further leniency of fasthttp changes nothing. A request with a peer's authenticator or over 100 fields also goes to net/http.
The fuzz test had compared with `http.ReadRequest`, which lacks the checks that the server makes afterwards, and now makes them too.

Cost: one more pass over the header, about 0.5 µs of the 90 µs of a single payment.

Tests: `TestPolledConnectionSkipsLineBreaksAfterABody`, `TestPolledConnectionAppliesTheMarksOfABatchSequence`, `TestHeaderThatNetHTTPTreatsDifferentlyIsNotDelivered` and
`FuzzDeliveredRequestEqualsNetHTTP`.
