# Version 2 of the ledger

Version 1 gave three wrong results. Two payments that differed only in UETR or date counted as one. A member could open
another spelling of a live IBAN and receive its payments. One payment ID settled once per client key and call. The last two
were reproduced on 446c0b1 before this work.

## Exactly once without an index in the ledger

A billion IDs a day do not fit in replicated memory, so the ledger only enforces one paying session per member.

- **Fence.** The session fence of the executor is per key, and a member has several. A claim is therefore a ledger instruction.
  The first draft was unconditional; a replica could then withhold a claim and depose a healthy gateway later. It now
  compares a generation.
- **Trial grant.** A flag in the instruction would have broken released programs on trial clusters. A grant to every session would let a
  deposed gateway pay twice. The ledger keeps the highest claimant of each key, and grants only later sessions.
- **Digest.** A sum of 256-bit hashes would suit a sorted index, but a generalized birthday attack forges it, and lattice or curve
  hashes were estimated at microseconds per payment; neither was built. A hash chain needs two extra SHA-256 blocks per record,
  or knowledge of request boundaries. The ledger keeps the running state of one SHA-256 over all records instead. It covers outcomes,
  because a forged outcome is as wrong as a missing ID.

## Spellings

Normalizing the debtor in the encoder would strand the funds of a member that opened two spellings of one IBAN under version 1. The instruction
keeps the written form as an optional field that is not content. Treating everything with the syntax of an IBAN as one would refuse
names such as `ab12 my savings account`, so wrong check digits count only at the country's length. The check digits 00, 01 and 99
pass MOD 97-10 and would be second spellings. The country table from AD to GT was compared with the registry extract in
mdomke/schwifty; the rest was not.

## Business zone

Replicas with different time zone databases would disagree on a date, and an embedded database changes with the build. The cluster file holds
the zone's POSIX rule. The cost is that a change of law needs a change of parameter.

## Encoding and speed

UUID IDs, IBANs of seven countries, log-normal amounts, references of 0 to 40 characters. The machine had a load of 14 to 31
on 32 cores, so single timings vary by a fifth or more.

| | Version 1 | Version 2, loops over bytes | Version 2, masked words |
|---|---|---|---|
| Bytes per transfer | 114.9 | 69.4 | 69.4 |
| Decode | 42 to 51 ns | 183 ns | 109 ns |

The guess that unpacking would be free was wrong: the sizes differ by country, so each loop ended in a mispredicted branch.

| Transfer on 3 million accounts, requests of 100, three alternating runs | Recorded | Without a claim |
|---|---|---|
| 446c0b1 | | 175, 208, 189 ns |
| First version | 547, 533, 513 ns | 351, 338, 370 ns |
| Masked words, a short result encoder, hashing IDs after the whole group, hashing records on another goroutine | 411, 452, 475 ns | 269, 312, 312 ns |

The first three gain about 55 ns together (right column) and were not measured apart. The goroutine gains about 30 ns, the change in the
difference between the columns. **The goal of an unchanged transfer path is missed by a factor of 1.6, or 2.3 with the record.** The profile
is flat. Keeping packed IDs in the table would remove the unpacking and shrink the table, but changes the snapshot format.

Fewer bytes pay that back elsewhere. Four replica processes at 300,000 unclaimed payments/s on tmpfs used 4.2, 3.3 and 3.6 µs of CPU per payment and replica
on 446c0b1, and 3.4, 3.0 and 4.0 µs on d85ff7f, which also has other changes. That is equal within the noise.

## Second round

The standard load has longer references than the table above, 28.9 bytes on average. Its transfers take 77.8 bytes, against 123.1 in the layout of version 1.

`BenchmarkStandardLoad`, with the versions sharing one core of a busy machine, on two cores; medians over spans of 1,000 transfers:

| Change | Time |
|---|---|
| No branch on a balance's previous generation (kept) | −4% |
| IDs compared as two overlapping halves, references as five overlapping words, and one more branch removed from unpacking (kept) | −5 to −7% |
| Choosing among the first four index slots without a branch | +6 to +7%, probably because a fifth of them cross a cache line |
| Prefetching the slots of half a group while the other half is decoded | +3 to +5% |
| Groups of 50 | −1% |
| No change history at all, as a bound on moving it beside the balance | −10%, of which the first row has 4 |

`BenchmarkTransfer` in ns, three alternating runs on an otherwise idle machine:

| | 8 accounts | 3 million uniform accounts |
|---|---|---|
| 446c0b1 | 104, 90, 95 | 241, 265, 220 |
| Without a claim | 209, 188, 197 | 423, 413, 334 |
| Recorded, hashed on the same goroutine | 350, 319, 282 | 640, 497, 434 |
| Recorded, batches of 128 KiB | 333, 320, 292 | 603, 441, 475 |
| Recorded, batches of 512 KiB (kept) | 322, 256, 242 | 465, 471, 405 |

**200 ns remains missed.** That is now the cost with every account in the cache, half of it for the packed encoding and the rules of version 2. The rest
is four random accesses an account: slot, record, balance and generation. One cache line holding a packed ID, owner, balance and generation would
halve them. It was not built: pages are snapshot chunks as they are, and checkpoints, transfers and starts depend on reading balances alone.
