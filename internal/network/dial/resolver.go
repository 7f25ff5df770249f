package dial

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// maxNameServers is the number of nameserver lines of resolv.conf that resolvers use.
	maxNameServers = 3
	// maxAddresses bounds the addresses that are taken from one answer.
	maxAddresses    = 8
	lookupInterval  = 500 * time.Millisecond
	lookupTimeout   = 4 * time.Second
	lookupSlotCount = 4
)

var (
	errOtherNameServer = errors.New("no name server answered")

	defaultResolver = &Resolver{DialNameServer: new(net.Dialer).DialContext}
)

// Resolver asks every name server at once and keeps the last answer of each. Known addresses are used
// while a lookup runs, so a dead name server delays nothing.
type Resolver struct {
	DialNameServer func(ctx context.Context, network, address string) (net.Conn, error)

	mutex sync.Mutex
	hosts map[string]*hostRecord
}

type hostRecord struct {
	answers      [maxNameServers][]string
	err          error
	lookups      attemptSlots
	nextLookupAt time.Time
	// changed is closed and replaced when answers changes.
	changed chan struct{}
}

// getAddresses returns the known addresses of host and its last lookup error, and starts a lookup if one is due.
func (r *Resolver) getAddresses(host string) (addresses []string, changed <-chan struct{}, err error) {
	if host == "" || net.ParseIP(host) != nil {
		return []string{host}, nil, nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.hosts == nil {
		r.hosts = map[string]*hostRecord{}
	}
	if r.hosts[host] == nil {
		r.hosts[host] = &hostRecord{lookups: newAttemptSlots(lookupSlotCount), changed: make(chan struct{})}
	}
	record := r.hosts[host]
	if now := time.Now(); now.After(record.nextLookupAt) {
		record.nextLookupAt = now.Add(lookupInterval)
		ctx, servers := record.lookups.startAttempt(context.Background()), &nameServerList{}
		for index := range maxNameServers {
			go r.lookUpHost(ctx, host, servers, index)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(record.answers[:]...)))), record.changed, record.err
}

// lookUpHost asks only the name server at index. Go's resolver tries the servers in turn, and moves on
// at once from one that cannot be dialed. Index 0 uses the system's resolver where Go needs that.
func (r *Resolver) lookUpHost(ctx context.Context, host string, servers *nameServerList, index int) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	resolver := net.Resolver{PreferGo: index > 0, Dial: func(_ context.Context, network, address string) (net.Conn, error) {
		if servers.getIndex(address) != index {
			return nil, errOtherNameServer
		}
		connection, err := r.DialNameServer(ctx, network, address)
		if err == nil {
			// Go's resolver would keep the socket until its own timeout.
			context.AfterFunc(ctx, func() { _ = connection.Close() })
		}
		return connection, err
	}}
	addresses, err := resolver.LookupHost(ctx, host)
	addresses = slices.Sorted(slices.Values(addresses[:min(len(addresses), maxAddresses)]))

	r.mutex.Lock()
	defer r.mutex.Unlock()
	record := r.hosts[host]
	if failure, isFailure := errors.AsType[*net.DNSError](err); isFailure && failure.IsNotFound {
		record.err = err
	} else if err == nil && !slices.Equal(addresses, record.answers[index]) {
		close(record.changed)
		record.answers[index], record.err, record.changed = addresses, nil, make(chan struct{})
	}
}

// nameServerList numbers the name servers in the order in which the resolvers of one lookup try them.
type nameServerList struct {
	mutex     sync.Mutex
	addresses []string
}

func (l *nameServerList) getIndex(address string) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !slices.Contains(l.addresses, address) {
		l.addresses = append(l.addresses, address)
	}
	return slices.Index(l.addresses, address)
}
