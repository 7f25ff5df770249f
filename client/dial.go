package client

import (
	"cmp"
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"mirova.example/viewsync/internal/network/dial"
	"mirova.example/viewsync/internal/network/handshake"
	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	dialInterval = 250 * time.Millisecond
	// overloadAllowance covers concurrentDialLimit handshakes on a quarter of a core.
	overloadAllowance = 2 * time.Second
	// concurrentDialLimit bounds the dials of all clients of this process to one cluster. Thousands at once
	// would share the CPU until all had timed out. Each replica has its own share, so a dead one delays no other.
	concurrentDialLimit     = 512
	minConcurrentDialsShare = 2
)

// dialSlots holds a *semaphore.Weighted for each client address.
var dialSlots sync.Map

// dialAnyAddress returns the first connection to published or, for the member's own replica, to ownReplicaAddress.
// With two addresses it retries each until ctx ends, because the dial of a silent one never fails.
func (r *replica) dialAnyAddress(ctx context.Context, published string) (*connection, error) {
	other := r.client.ownReplicaAddress
	if r.id != r.client.member || other == "" || other == published {
		return r.dial(ctx, published)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var connections [2]*connection
	var failures [2]error
	var dials sync.WaitGroup
	for index, address := range []string{published, other} {
		dials.Go(func() {
			for {
				connections[index], failures[index] = r.dial(ctx, address)
				if failures[index] == nil {
					cancel()
				}
				if wait.Sleep(ctx, dialInterval) != nil {
					return
				}
			}
		})
	}
	if dials.Wait(); failures[0] != nil {
		return connections[1], failures[1]
	}
	if failures[1] == nil {
		connections[1].link.Close()
	}
	return connections[0], nil
}

// dial returns once the replica has accepted the client's key.
func (r *replica) dial(ctx context.Context, address string) (*connection, error) {
	share := max(concurrentDialLimit/len(r.client.listReplicas()), minConcurrentDialsShare)
	entry, _ := dialSlots.LoadOrStore(address, semaphore.NewWeighted(int64(share)))
	slots := entry.(*semaphore.Weighted)
	if err := slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer slots.Release(1)
	dialer := dial.Dialer{Address: address, Interval: dialInterval, OverloadAllowance: overloadAllowance, RunHandshake: r.runHandshake, ReportFailure: r.failures.ReportFailure}
	secured, err := dialer.Dial(ctx)
	return &connection{link: secured}, err
}

func (r *replica) runHandshake(ctx context.Context, tcp *net.TCPConn) (*link.Connection, error) {
	secured, err := r.client.endpoint.AuthenticateReplica(ctx, tcp, r.id)
	if err != nil {
		return nil, err
	}
	if r.needsProofs.Swap(false) {
		err := r.client.endpoint.ExchangeProofs(ctx, secured)
		r.refusesKey.Store(errors.Is(err, handshake.ErrUnknownKey))
		r.recordRemovalClaim(err)
		return nil, cmp.Or(err, r.failures.GetFailure(), ErrNotConnected)
	}
	secured.SetQueueLimit(sendQueueLimit)
	_, err = handshake.ExchangeHellos(ctx, secured, r.client.endpoint.NewHello())
	r.needsProofs.Store(err != nil && ctx.Err() == nil)
	if err == nil {
		r.refusesKey.Store(false)
		r.claimsRemoval.Store(false)
	}
	return secured, err
}
