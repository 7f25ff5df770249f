# `setup join` refused the accounts file of a format 1 cluster

Found by an independent test of upgrades. With a lower-case letter in one IBAN, the file from which 446c0b1 had formed the cluster gave another genesis hash.

The parser normalized each ID before the builder could keep its spelling. For format 1 it now normalizes only IDs with spaces. A first version normalized none, but the source of 446c0b1
shows that it did compact those. There is no cost.

One difference remains: 446c0b1 kept an ID with spaces and the shape of an IBAN if it had wrong check digits and was not in the printed form. Such a file is still refused.

Test: `TestGenesisFileOfFormat1KeepsTheCaseOfAnIBANWithoutSpaces`.

**Independent check.** The change was read, and the reproduction passes again.
