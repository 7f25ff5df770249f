package incomingindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/payments/statement"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

const (
	predecessorPollInterval = 10 * time.Second
	// version5PollInterval replaces it while a reassignment does not end the paying session, so that only the poll informs a term.
	version5PollInterval = time.Second
)

// Publisher keeps the checkpoint of a former member's indexes.
type Publisher interface {
	Run(ctx context.Context, reportFailure func(error))
	// GetUndatedCursor returns the cursor of the published index of undated payments, or 0.
	GetUndatedCursor() protocol.Sequence
}

// task is an Index, a decisionSearch or a Publisher.
type task interface {
	Run(ctx context.Context, reportFailure func(error))
}

// Predecessors holds an Index for each former member whose accounts the member owns. It is safe for concurrent use.
type Predecessors struct {
	config Config
	// added passes each new task to Run. Its capacity suffices for all possible members.
	added chan task
	// list holds the values of indexes. Each payment reads it, without the mutex.
	list atomic.Pointer[[]*Index]

	mutex    sync.Mutex
	indexes  map[protocol.MemberID]*Index
	failures map[task]error
}

// NewPredecessors returns an empty set. config is that of the member's own index.
func NewPredecessors(config Config) *Predecessors {
	return &Predecessors{
		config: config, added: make(chan task, 4*protocol.MaxMembers),
		indexes: map[protocol.MemberID]*Index{}, failures: map[task]error{},
	}
}

// ListIndexes returns the indexes of the known predecessors. The caller must not modify the list.
func (p *Predecessors) ListIndexes() []*Index {
	if list := p.list.Load(); list != nil {
		return *list
	}
	return nil
}

// OrderRead orders the read instruction with connection, and returns its result and its block. ListIndexes then has every
// predecessor of that block.
func (p *Predecessors) OrderRead(ctx context.Context, connection *client.Client, instruction []byte) (encoded []byte, _ protocol.Sequence, _ error) {
	for {
		reads := p.listReads()
		reply, err := connection.Submit(ctx, append(reads, instruction)...)
		if err != nil {
			return nil, 0, err
		}
		for _, result := range reply.Results[:len(reads)] {
			if err := p.AddResult(result); err != nil {
				return nil, 0, err
			}
		}
		if len(p.ListIndexes()) < len(reads) {
			return reply.Results[len(reads)], protocol.Sequence(reply.Sequence), nil
		}
	}
}

// listReads returns instructions of which one finds an unknown predecessor, if there is any.
func (p *Predecessors) listReads() [][]byte {
	reads := [][]byte{payment.AppendReadPredecessor(nil, 0)}
	for _, index := range p.ListIndexes() {
		reads = append(reads, payment.AppendReadPredecessor(nil, uint16(index.Identity.Member)+1))
	}
	return reads
}

// AddResult takes the verified result of an instruction from listReads. A predecessor stays one for as long as the member is active.
func (p *Predecessors) AddResult(encoded []byte) error {
	result, err := payment.DecodeResult(encoded)
	member := protocol.MemberID(result.CreditorMember)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err != nil || result.Reason != payment.ReasonNone || p.indexes[member] != nil {
		return err
	}
	config := Config{
		Directory: fmt.Sprint(p.config.Directory, "-", member), Identity: p.config.Identity, Reader: p.config.Reader, GetKey: p.config.GetKey, Opener: p.config.Opener,
		ProvesAfterKeyChange: p.config.ProvesAfterKeyChange,
		StatementIndex:       statement.NewEmptyIndex(member), MaxOpenFiles: 1,
		// The ledger names the last block of a participant, which no epoch retires.
		retirement: cmp.Or(protocol.Sequence(result.LastSequence), findRetirement(p.config.Reader.GetEpochs(), member)),
	}
	if config.Identity.Member = member; config.retirement == 0 {
		return fmt.Errorf("the gateway has not yet learned the epoch in which member %d left", member)
	}
	config.decisions = newDecisionSearch(config.Reader, member)
	index := New(config)
	config.Directory, config.isUndated = config.Directory+"-undated", true
	index.undated = New(config)
	index.undated.window = index
	if p.config.ConnectCheckpoints != nil {
		index.publisher = p.config.ConnectCheckpoints(index, index.undated)
	}
	index.target, p.indexes[member] = config.retirement, index
	wait.Notify(index.undated.demands)
	p.list.Store(new(append(slices.Clip(p.ListIndexes()), index)))
	p.added <- index
	p.added <- index.undated
	p.added <- config.decisions
	if index.publisher != nil {
		p.added <- index.publisher
	}
	return nil
}

// GetRetirement returns the last block of the former member of the index.
func (x *Index) GetRetirement() protocol.Sequence { return x.retirement }

// findRetirement returns the last block in which member was active, or 0 if it still is.
func findRetirement(epochs *protocol.Epochs, member protocol.MemberID) protocol.Sequence {
	for epoch := range epochs.Latest().Epoch + 1 {
		if committee := epochs.GetCommittee(epoch); int(member) < len(committee.Members) && !committee.IsActive(member) {
			return committee.Base.Sequence
		}
	}
	return 0
}

// Run builds the indexes until ctx ends. reportFailure receives their current errors, or nil.
func (p *Predecessors) Run(ctx context.Context, reportFailure func(error)) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	for {
		select {
		case added := <-p.added:
			goroutines.Go(func() {
				added.Run(ctx, func(err error) {
					p.mutex.Lock()
					defer p.mutex.Unlock()
					p.failures[added] = err
					reportFailure(errors.Join(slices.Collect(maps.Values(p.failures))...))
				})
			})
		case <-time.After(p.getPollInterval()):
			pollContext, cancel := context.WithTimeout(ctx, followInterval)
			_ = p.pollLedger(pollContext) // After a failure, the request that needs an index starts it, with OrderRead.
			cancel()
		case <-ctx.Done():
			return
		}
	}
}

func (p *Predecessors) getPollInterval() time.Duration {
	if p.config.Reader.GetEpochs().Latest().Version < protocol.Version6 {
		return version5PollInterval
	}
	return predecessorPollInterval
}

// pollLedger starts the index of each predecessor that f+1 replicas name.
func (p *Predecessors) pollLedger(ctx context.Context) error {
	// No motion gives accounts to a participant.
	if p.config.Reader.IsParticipant() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	for {
		reads := p.listReads()
		for _, read := range reads {
			answer, err := p.config.Reader.QueryAgreedAnswer(ctx, read)
			if err == nil {
				err = p.AddResult(answer)
			}
			if err != nil {
				return err
			}
		}
		if len(p.ListIndexes()) < len(reads) {
			return nil
		}
	}
}
