# X7: a readable TLS key and an oversized receipt were accepted

**Found by** independent tests of monitoring and of the clients.

**How it showed.** A key of mode 0644 was used. Whatever followed 32 MiB of a receipt file was ignored.

**Cause.** The key did not go through the reader of secret files. `io.LimitReader` makes a limit look like the end of the input.

**Fix.** The key is read as a secret file. The decoder reads one byte more than the limit, and refuses the input if it is there.

**Cost.** A gateway whose key has mode 0640 or 0644 does not start until that is corrected.

**Tests.** `TestTLSKeyThatOthersCanReadIsRefused`, `TestReceiptAboveTheSizeLimitIsRefused`.
