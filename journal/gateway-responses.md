# A response counts only if a gateway wrote it

## Problem

nginx with a missing error page turns a 502 into a 404. `paymentclient` took every 4xx as final, and said "the payment was not sent" of a payment that settled.
`accounts block` succeeded on a proxy's 200 with a JSON notice, since any object decodes into a struct (W1003).

## Options

| Option | Verdict |
|---|---|
| Sign responses | No. The proxy is the member's own and holds the token. It is faulty, not hostile |
| Require a header | Not alone. v0.4.0 sends none, and a cache can return a gateway's response to another request |
| Require a JSON body with a code | Not alone. Many servers write `{"code": "not_found"}` |
| **Both, and match the result with the request** | Chosen |

A gateway repeats its status in `Viewsync-Gateway-Status`, so a proxy that changes only the status is detected too. Without the header, an error counts only
if v0.4.0 has that pair of status and code, and a `not_found` only with one of that release's messages. Those rules are in `api/client_version4.go`.

Each `api.Request` is built with the test of its result: the payment IDs in order, the account and its new status, a receipt's position, a report's date.
The test runs inside the attempt, so a mismatch moves on to the next gateway.

## Findings on the way

- Go's HTTP client turns a POST into a GET when it follows a 302. The gateway's `unknown_route` for that GET would have been a real refusal, of another request. The client follows no redirect now.
- Decoding into the same value in each attempt keeps the fields of a rejected response, such as a `reason`. The value is reset first.
- `submit` halves a batch when a proxy responds with 413. That response is no longer final, so `submit` tests for it inside its retry loop.
- `submit` decodes one batch's outcomes while it sends the next. Decoding inside the attempt would serialize the two, so the attempt matches only the first outcome. The rest are matched when they are decoded, and a mismatch there ends the command with an unknown outcome.
