# W3009: a strict stream paid the lines after a refused one

An independent test of the gateway sent a `duplicate_id` or an `expired_date` with `order=strict`, and up to 2,301 later lines settled. A group was held back only for a refusal that needs a record,
and these need none. The dispatcher now ends a strict submission with the first row that may be refused. [H3205](h3205-stream-lines-as-batches.md) has the design and the cost.

Tests: `TestStrictPaymentStreamStopsAtItsFirstRefusal` and, for the valid case, `TestStrictPaymentStreamContinuesAfterLinesThatMightBeRefused`.

## An independent review of the argument

README.md lists a remainder for a gateway of v0.5.0. No fix exists if that gateway receives the stream, because it forwards a batch that does not say that it is strict, or pays it with its own code.
If an upgraded standby receives the stream and one of v0.5.0 pays, the standby could forward one line at a time, at one commit for each line. That fix is left. `TestStrictStreamOfAV050GatewayStopsAtARefusal` has the first case as an expected failure.
