# X3104: a participant read others' fundings, and a colliding IBAN was public

**Fundings.** An independent test of participants listed the position of every funding with one query, and confirmed guessed IDs and amounts with others. The comparison with earlier agents' fundings
served any member. In version 6 it ends at once for a participant, which can never be the agent. `TestParticipantLearnsNothingAboutFundings` covers the funding, the ordered search and both queries.

**The collision.** A test of suspected leaks found a customer's IBAN with the CRC-32 of its bank's settlement account. The gateway took it for that account, and ordered a funding to it in public.

A longer hash in the listing would break gateways of v0.5.0, and 40,000 codes would not fit a response. Asking the replicas whether the IBAN exists would disclose it. Version 6 therefore answers a second query,
with 128 bits of SHA-256 for each account under a mapped code. A gateway makes it only when such an account is new to it, and computes a digest only for an IBAN with the right CRC-32.
It still has the CRC-32 alone under version 5, and until it learns of the mapping, since an ordered read for each payment to a code's only account would double its latency.
`TestCustomerWithTheChecksumOfTheSettlementAccountStaysPrivate` shows the fix.
