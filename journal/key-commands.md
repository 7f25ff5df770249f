# Key commands

**Problem.** A trial from a bank's point of view refused the product because all three keys were plain PEM files. Symbolic links to a protected volume only move the file.

## Options

| Option | Result |
|---|---|
| The commands own named slots (`load replica`, `store replica.next`) | Rejected on paper. Rotation relies on atomic renames, `.next` files and a search by public key. Each vault would have to repeat those, and an overwritten slot loses a key |
| An external signer (PKCS #11) | Rejected on paper. A replica signs on its critical path, and the gateway derives an X25519 secret from its key |
| The commands are filters, and the key file holds their output | Chosen. Rotation, backup, standby gateways and links work unchanged. A vault stores under `VIEWSYNC_KEY_ID`, which is new for each store, so nothing is overwritten |

## What the design had to handle

- **Absent is not the same as unloadable.** Three callers took any read error for a missing key. `keys rotate` would have skipped the handover and overwritten the only key that opens
  earlier details, and `statement` would have printed `sealed`. `ErrKeyCommand` now fails both. It wraps no cause, since a missing program matches `fs.ErrNotExist`.
- **The event loop reads keys** when an epoch names a new one. It now starts the load and polls, through the path that already existed for a key file that arrives late.
  The cost is that a replica does not vote between the epoch's start and the end of the load, unless the rotation has preloaded the key. The `Public-Key` header keeps a search from running the command for six files.
- **A running process predates the settings.** The commands are read from `settings.toml` at each use, and the cache is indexed by the digest of the plain content, which a plain read fills too.
  So `keys protect` needs no restart, and no command in a running process.
- **Settings now name programs.** The service owns `settings.toml`, so `sudo viewsync export` would have run a compromised service's program as root. The owner is checked on the descriptor that was read.
- **A command can ignore `VIEWSYNC_KEY_ID`.** The independent check used a vault with one entry. Each key passed its comparison and destroyed the previous one, and `keys protect` exited with 0.
  The comparison is now repeated after an unused key has been stored. Comparing all keys at the end of a command would have missed a command that stores only one.
- **Output can leak.** A store command that prints its input is refused, and standard error is omitted if it holds a line of the key.

## systemd

`systemd-creds decrypt` of systemd 252 reads a host secret that only root may read, and the unit runs as `viewsync`. The manual therefore lets systemd decrypt one wrapping key for `age`.
The cluster test runs `systemd-creds` directly, with a host secret of its own. No test runs the unit under a service manager.

## A command that fails only for the service

At first a rotation then succeeded, and the replica counted among the f faults until the command was repaired. Now `keys rotate` requests `/v1/next-keys` from the admin address before it signs anything.
The replica loads the `.next` files into its cache, so a later failure of the command cannot affect the rotation either. The request needs no credential: it runs at most one command at a time for each file, and none after a success.
Polling for `.next` files was rejected on paper, since the rotation would not learn the result. A separate gateway has no address that the directory names, so it is not asked.
