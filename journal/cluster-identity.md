# What identifies a cluster, and who may write a genesis log

## Problem

31 firms must end up with the same cluster without trusting whoever assembles the file, and without a
private key leaving its directory. Every signature covers a cluster ID, so that ID decides what can still
be changed later. These are design arguments; nothing here was measured.

## Cluster ID

| Option | For | Against |
|---|---|---|
| A random ID in the file | Simple; never repeats | Two firms can hold the same ID with different keys or accounts, and learn of it only when they diverge |
| Hash of the file's bytes | `sha256sum` checks it | A comment or one firm's new address makes a new cluster. Fault tests give each replica its own peer addresses |
| Hash of the parsed content, without addresses and member names | Equal IDs mean equal execution; anyone can assemble again and compare | The same members and accounts give the same ID twice; addresses are not protected |

The third was chosen. A cluster name in the hash separates a rehearsal from production. Connections are
pinned to keys, so a wrong peer address only costs availability. A firm's own admin and gateway addresses
are different: an assembler could have changed them to a public interface. So `setup join` requires the
firm's entry to equal its descriptor.

The file also stores its fingerprint. Otherwise a replica with an empty disk and an edited currency would
start as the only member of another cluster, and report nothing but failed handshakes.

## Opening accounts

The first version hashed the CSV file and gave it to every replica. That made the CSV reader, with its
tolerance for separators and header case, part of consensus: a later fix to it could change genesis. The
CSV is now converted once to a versioned binary file, and the hash covers that.

## The genesis log

A genesis log says "this replica has never voted". Writing one at start whenever `data/` is missing would
be convenient, and would let a replica with a lost disk vote twice. Only `init` and `setup join` write it,
and `join` refuses a directory that already has a cluster file, even if `data/` is gone.

## Which replica a directory is

Matching the private key against the cluster file needs no extra file, but then `status`, `verify` and a
gateway on another host would all need `replica.key`. The public descriptor selects the replica instead,
and each command reads only the secrets that it uses.
