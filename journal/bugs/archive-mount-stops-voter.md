# A failed archive mount kept the voter from running

**Found by** a review of the systemd unit.

**How it showed.** It was not run under systemd. `RequiresMountsFor` adds a `Requires` dependency, so a failed mount prevents the start, and
stopping the mount stops the service.

**Cause.** The unit required the mount of the archive like those of `data/`.

**Fix.** It has `Wants` and `After` on that mount. `WantsMountsFor` would need systemd 256.

**Elsewhere.** The mounts of `data/` stay required, because a replica would take an unmounted disk for empty.

**Cost.** If the replica can write to the bare mount point, it archives there, and the next mount hides those files and causes
`archive_incomplete`. The manual says to let root own the mount point.

**Tests.** `TestServiceRequiresTheDataMountButNotTheArchiveMount`.

**Independent check.** `systemd-analyze verify` reports only the absent program; the unit was not run. On an empty read-only mount point, a replica voted and reported
the archive, and it recovered without a restart once the volume was mounted.
