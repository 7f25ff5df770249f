package archive

import (
	"context"
	"errors"
	"slices"
	"syscall"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// loadDamage applies the changes that other processes have made to the stored set of damaged sequences.
func (a *Archive) loadDamage(ctx context.Context) error {
	var stored storage.Ranges
	content, err := a.local.readContent(ctx, damageName)
	if err != nil {
		return err
	}
	if content == nil {
		a.savedDamage = nil // A lost object repairs no file.
		return nil
	}
	if err := protocol.Decode(content, &stored); err != nil {
		return err
	}
	added, repaired := stored.Subtract(a.savedDamage), a.savedDamage.Subtract(stored)
	a.savedDamage = stored
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.damaged, a.unreadable = a.damaged.Subtract(repaired).Union(added), a.unreadable.Subtract(repaired).Union(added)
	if len(repaired) > 0 {
		a.pages.entries.Purge()
		if a.signedRanges != nil {
			*a.signedRanges = a.signedRanges.Subtract(repaired) // The replacement has a new record.
		}
	}
	return nil
}

// SaveDamage makes durable which sequences are in unreadable files. On a full disk it leaves that to a later call. It
// needs the lock.
func (a *Archive) SaveDamage(ctx context.Context) error {
	if slices.Equal(a.listDamage(), a.savedDamage) {
		return nil
	}
	if err := a.loadDamage(ctx); err != nil {
		return err
	}
	if err := a.writeDamage(ctx); !storage.IsDiskFull(err) {
		return err
	}
	return nil
}

// loadDamageCopy adds, once, the damage that the replica knew before its restart.
func (a *Archive) loadDamageCopy(ctx context.Context) error {
	if a.config.Signer == nil || a.copiedDamage.Load() != nil {
		return nil
	}
	var stored storage.Ranges
	if err := a.local.readValue(ctx, damageCopyName, &stored); err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.damaged, a.unreadable = a.damaged.Union(stored), a.unreadable.Union(stored)
	a.copiedDamage.Store(&stored)
	return nil
}

// SaveDamageCopy is SaveDamage for the replica's next start alone. It does not need the lock, which a command or an
// upload may hold for long. Only one goroutine of the replica may call it.
func (a *Archive) SaveDamageCopy(ctx context.Context) error {
	copied, damaged := a.copiedDamage.Load(), a.listDamage()
	if copied == nil || slices.Equal(*copied, damaged) {
		return nil
	}
	err := a.unlocked.writeValue(ctx, damageCopyName, &damaged)
	if err == nil {
		a.copiedDamage.Store(&damaged)
	}
	return err
}

func (a *Archive) listDamage() storage.Ranges {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.damaged
}

func (a *Archive) writeDamage(ctx context.Context) error {
	damaged := a.listDamage()
	err := a.local.writeValue(ctx, damageName, &damaged)
	if err == nil {
		a.savedDamage = damaged
	}
	return err
}

// RepairCatalogs replaces the object of each catalog whose read has last failed with EIO, if it fails again and the
// other catalog has an authentic one. It does no I/O unless a read has failed. It needs the lock.
func (a *Archive) RepairCatalogs(ctx context.Context) (isRepaired bool, err error) {
	isRepaired, err = a.repairCatalog(ctx, a.local, a.signed)
	if isRepaired || err != nil || a.config.Signer == nil || a.signed.failedName.Load() == nil {
		return isRepaired, err
	}
	if _, err := a.checkOwner(ctx); err != nil {
		return false, err
	}
	return a.repairCatalog(ctx, a.signed, a.local)
}

func (a *Archive) repairCatalog(ctx context.Context, target, source *catalog) (isRepaired bool, err error) {
	name := target.failedName.Swap(nil)
	if name == nil {
		return false, nil
	}
	if _, err := readObject(ctx, target.objects, target.prefix+*name); !errors.Is(err, syscall.EIO) {
		return false, nil
	}
	sourceName := *name
	if *name == damageName || *name == damageCopyName || *name == pendingPruneName {
		source, sourceName = target, rangesName // The signed catalog has no such object. This read shows that the disk works.
	}
	content, err := source.readContent(ctx, sourceName)
	switch {
	case content == nil:
		return false, err
	case *name == damageName:
		err = a.writeDamage(ctx)
	case *name == damageCopyName:
		err = target.writeValue(ctx, damageCopyName, new(a.listDamage()))
	case *name == pendingPruneName:
		err = a.SavePendingPrune(ctx, nil)
	case *name == rangesName:
		// target may lack pages of the source's ranges. SynchronizeCatalogs adds each range after its page.
		a.signedRanges = nil
		err = target.writeValue(ctx, rangesName, &storage.Ranges{})
	default:
		err = target.writeContent(ctx, *name, content)
	}
	return err == nil, err
}
