# Moving to a second site

## Problem

A bank's review found no plan for the loss of a site. The parts existed: recovery from an empty disk, standbys, checkpoints, announcements and key rotation.
Nobody had run them in sequence, and the restore procedure began with "make sure that the old machine cannot start again", which a firm cannot do for a site that is merely unreachable.

## Options

| Option | Result |
|---|---|
| A second member, as an observer | Not built. It has another member number, so it cannot pay from the firm's accounts, and a promotion takes a vote |
| Replicating `data/` to the second site | Not built. An asynchronous copy is an old disk, which must recover like an empty one. It only shortens the backfill |
| A copy of the keys, and a rotation that retires the first site | Chosen. It needs no new mechanism and no other member |

The rotation comes before the second replica starts, so that two replicas never run with one key. Its cost falls on a site without a standby: the checkpoint is signed by the
retired key, so the gateway proves it in full before it pays. The page therefore makes the rotation conditional, and recommends the standby.

The standby runs in the directory of the future replica, so one `keys rotate` moves both. In a directory of its own, it would need `--prepare` and a copied key in the middle of an incident.
That takes a second systemd unit. It is the replica's unit under another name with a drop-in, so that the hardening stands once.

## Numbers

`TestSecondSiteTakesOverUnderLoad`, three runs of four replicas and the load on one shared CPU, with small outboxes on tmpfs. Seconds from the kill of the first site:

| Second site | Pays again | Replica ready |
|---|---|---|
| Standby, with a rotation | 0.24 to 0.25 | 2.3 to 2.4 |
| Checkpoint, with a rotation | 1.8 to 1.9 | 1.9 |
| Checkpoint, without one | 0.29 to 0.42 | 0.36 to 0.46 |

The rotation adds about 1.5 s, which matches the least time between its epoch and that of the announcement. The procedure worked at the first attempt. A first site that restarted from its intact disk learned the new epoch, signed nothing and paid nothing.
The test does not cover a first site that returns without a rotation, nor separate machines.
