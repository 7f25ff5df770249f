# H230: a very large statement never arrives through nginx (open)

**Found by** an independent check of [W17's fix](w17-statement-behind-nginx.md), which causes it.

**Cause.** Over TLS and HTTP/1.0, the gateway computes a whole statement for its size before it sends a byte. nginx answers 504 after 60 s by default.

**Failed attempt.** Sending the statement without a size after 50 s worked, but nginx then hides a truncation again. That wrong answer is worse than the error, so the change was left out.

**Other attempts.** nginx 1.22 detects a truncation over TLS only by a stated size or by chunks. These ran against a stub of the gateway:

| Attempt | Result |
|---|---|
| Send header lines slowly while counting | Still 504: the read timeout covers the whole header |
| Send interim answers while counting | curl gets the body, but HTTP/1.0 has no interim answers, so another client would take the first for the statement |
| Send chunks although the request is HTTP/1.0 | nginx reports the truncation, but a client that follows HTTP/1.0 would store the chunk sizes inside its statement |

The gateway cannot tell nginx from those clients, so both would trade an error for a wrong answer.

Two more were examined on paper:

| Option | Why not |
|---|---|
| Keep counting after nginx has given up, and give a retry the known size | The first request still gets 504. The open day's statement has another size at each request, and a closed day's can differ in its `unchecked` returns |
| Answer with `X-Accel-Redirect` before the timeout, so that nginx asks again | The gateway does not know the path under which nginx serves it, and other clients would get an error where they now only wait |

**Test.** `TestStatementOverTLSAndHTTP10BeginsWithinTheReadTimeoutOfNginx`, an expected failure.
