# A damaged record header stops a replica

The check for a backup that was copied over the log ([L1006](l1006-deleted-files-go-unnoticed.md)) first took any changed bit of the newest header for that.
It now needs a change in both the fields and the checksum, which two damaged bits can still cause. Of 40,139 seeds with Byzantine replicas, one showed it:

```sh
go run ./cmd/viewsync-simulate --first-seed 7010158 --seed-count 1 --liars always
```

The replica stops before it votes, so no answer is wrong. Requiring most bytes of the checksum to differ should fix it; that is not built.
