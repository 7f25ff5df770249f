# Realistic load

## Problem

The load had counters as IDs, accounts that differed in a few digits, and equal balances. Compression and state
differences would look better on it than on real payments, and an index of ascending IDs hides the cost of random ones.

## Accounts

| Option | Verdict |
|---|---|
| Realistic accounts in every new cluster | The first plan. The released docs promise `payment.GenerateAccount` for every index, so programs would get `unknown_account` |
| A generated CSV file | 30 million rows to parse and copy for each run |
| A key in the cluster file (chosen) | `init --realistic-accounts`; the demo, the scenarios and the suite set it |

Balances are part of the genesis state, and `math.Exp` may differ between architectures. So a balance has a binomial
binary exponent and a random mantissa, which is close to log-normal. The last nine digits of an IBAN are a
permutation of its index, so the checker needs no table.

## Amounts

`bench` required every valid payment to settle. With log-normal amounts the busiest accounts are random walks that
reach zero within a run. Amounts small enough to prevent that would not be realistic. Instead:

- A member receives as much as it sends, also when some members are idle, so nothing drains.
- A payment from a realistic account may lack funds, and the checker verifies that exactly.
- Payments with one of the first 10,000 accounts stay small and must settle, so `bench` alone still notices a cluster
  that rejects everything.

Generating and encoding a payment took 1.8 µs on a busy machine, about two cores at a million a second.
