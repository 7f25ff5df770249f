# H230: a very large statement never arrives through nginx (open)

**Found by** an independent check of [W17's fix](w17-statement-behind-nginx.md), which causes it.

**Cause.** Over TLS and HTTP/1.0, the gateway computes a whole statement for its size before it sends a byte. nginx answers 504 after 60 s by default.

**Failed attempt.** Sending the statement without a size after 50 s worked, but nginx then hides a truncation again. That wrong answer is worse than the error, so the change was left out.

**Test.** `TestStatementOverTLSAndHTTP10BeginsWithinTheReadTimeoutOfNginx`, an expected failure.
