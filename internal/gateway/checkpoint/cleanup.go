package checkpoint

import (
	"context"
	"crypto/rand"
	"maps"
	"regexp"
	"strings"
	"sync"
	"time"

	"mirova.example/viewsync/internal/storage/recordstore"
)

const (
	// retentionRounds is the number of rounds for which a replaced object stays, for gateways that are restoring it.
	retentionRounds = 10
	// leaseRounds is the number of rounds after which an upload without progress counts as abandoned.
	leaseRounds = 30
	leasePrefix = "lease-"
)

// objectNamePattern matches the names that a Publisher creates, and so may delete.
var objectNamePattern = regexp.MustCompile(`^([0-9a-f]{64}\.(extent|manifest|signature)|(temporary-|` + leasePrefix + `)\w+)$`)

// uploadLease tells the member's other gateways that unreferenced objects belong to a running upload. It is an
// object whose name changes at each renewal, so a listing shows progress and no clocks are compared.
type uploadLease struct {
	mutex sync.Mutex
	// name is empty if the store has no lease of this publisher.
	name        string
	renewalTime time.Time
}

// renewLease follows the upload of an extent, so a gateway that stores nothing delays no deletion.
func (p *Publisher) renewLease(ctx context.Context) error {
	p.lease.mutex.Lock()
	defer p.lease.mutex.Unlock()
	previousName := p.lease.name
	if previousName != "" && time.Since(p.lease.renewalTime) < p.Interval {
		return nil
	}
	name := leasePrefix + rand.Text()
	// No gateway reads the content. Over plain HTTP, minio-go would send an empty object without Content-Length.
	if err := p.Objects.Replace(ctx, name, []byte(name)); err != nil {
		return err
	}
	p.lease.name = name
	p.lease.renewalTime = time.Now()
	if previousName != "" {
		_ = p.Objects.Remove(ctx, previousName) // A lease that stays expires.
	}
	return nil
}

// releaseLease must not overlap an upload. After a failure, the next round repeats it.
func (p *Publisher) releaseLease(ctx context.Context) {
	if p.lease.name == "" {
		return
	}
	if err := p.Objects.Remove(ctx, p.lease.name); err == nil {
		p.lease.name = ""
	}
}

func (i *inventory) listObjectNames() []string {
	names := []string{formatManifestName(i.hash), formatSignatureName(i.hash)}
	for _, extent := range i.extents {
		names = append(names, formatExtentName(extent.Hash))
	}
	return names
}

// startRetention counts the current round for the objects of a checkpoint that has just been replaced. The next round
// drops the count of each that is still needed.
func (p *Publisher) startRetention(replaced *inventory) {
	if p.unreferencedRounds == nil {
		p.unreferencedRounds = map[string]int{}
	}
	for _, name := range replaced.listObjectNames() {
		p.unreferencedRounds[name] = 1
	}
}

// removeUnreferenced deletes the objects that neither the checkpoint nor pendingExtents have needed for retentionRounds,
// unless another gateway has a lease.
func (p *Publisher) removeUnreferenced(ctx context.Context, current *inventory, pendingExtents []recordstore.Extent) (err error) {
	unreferenced := maps.Clone(current.stored)
	delete(unreferenced, p.lease.name)
	for _, name := range current.listObjectNames() {
		delete(unreferenced, name)
	}
	for _, extent := range pendingExtents {
		delete(unreferenced, formatExtentName(extent.Hash))
	}
	rounds := make(map[string]int, len(unreferenced))
	isLeased := false
	for name := range unreferenced {
		if objectNamePattern.MatchString(name) {
			rounds[name] = p.unreferencedRounds[name] + 1
			isLeased = isLeased || strings.HasPrefix(name, leasePrefix) && rounds[name] <= leaseRounds
		}
	}
	p.unreferencedRounds = rounds
	for name, count := range rounds {
		switch {
		case isLeased && !strings.HasPrefix(name, leasePrefix):
			// The first round without the lease may have read the ledger before the holder's commit, so it deletes nothing.
			rounds[name] = min(count, retentionRounds-1)
		case !isLeased && count > retentionRounds && err == nil:
			err = p.Objects.Remove(ctx, name)
		}
	}
	return err
}
