package bench

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/tools/history"
)

const (
	maxSkew         = 10
	maxSessionCount = 100_000
	maxRate         = 100_000_000
)

// GCPercent is the garbage collector setting for a process that runs a Generator. It trades memory for
// fewer collections: the generator's live heap is small beside what it allocates.
const GCPercent = 400

// FixedWindowSize is the window of each session in NewOptions.
const FixedWindowSize = 512 << 10

// Options configure a Generator.
type Options struct {
	// Directory is a cluster directory, or one replica directory to send as that member alone.
	Directory string
	// RequestSize is the number of instructions per signed request.
	RequestSize int
	// SessionCount is the number of sessions over all shards; 0 picks one that loads origins evenly.
	SessionCount int
	// Skew is the Zipf exponent over members and over each member's accounts.
	Skew float64
	Seed uint64
	// IDSeed, unless 0, fixes the payment IDs, so that a later run with equal options resends the same payments.
	IDSeed uint64
	// Shard, from 0 to ShardCount-1, selects this process's sessions.
	Shard      int
	ShardCount int
	// IdleMembers send nothing.
	IdleMembers []int
	// SeparateConnections gives each session its own connections, not only each member.
	SeparateConnections bool
	// UsesGateways sends each request as one HTTP call to its member's gateway.
	UsesGateways bool
	// UsesPaymentStreams, with UsesGateways, sends each payment of a request as a line of its member's payment stream.
	UsesPaymentStreams bool
	// IsInstant, with UsesGateways, offers the instant load: each payment has party details, a deadline and the acceptance of a
	// payee, which the generator also plays for each member that it sends as.
	IsInstant bool
	// ConnectionLimit, with UsesGateways and unless 0, replaces the default limit of connections to each gateway.
	ConnectionLimit int
	// ShedsLoad, with UsesGateways, refuses a request for which no connection is free. Otherwise the request waits.
	ShedsLoad bool
	// MovesRealMoney allows payments in a cluster that is not a trial cluster.
	MovesRealMoney bool
	// Session holds the options of every session but its origin.
	Session client.SessionOptions

	// OpenTimeout bounds the opening of the sessions.
	OpenTimeout time.Duration
	// DrainTimeout is how long Finish waits without any answer.
	DrainTimeout time.Duration

	// HistoryPath, if set, names the history file to write.
	HistoryPath string
	// PhaseEnds, in ascending order, divides the requests by their due times since the start of the load.
	// The result file has the latencies of each phase.
	PhaseEnds []time.Duration
	// OnRecord, if set, sees every finished request, one at a time. It must be quick.
	OnRecord func(*history.Record)
	// OnProgress, if set, is called every second from Start to Finish.
	OnProgress func(Progress)
}

// NewOptions returns the options of the standard load.
func NewOptions(directory string) Options {
	return Options{
		Directory: directory, RequestSize: 100, Skew: 1.1, Seed: 1, ShardCount: 1,
		Session:     client.SessionOptions{WindowSize: FixedWindowSize, QueueSize: 8 << 20},
		OpenTimeout: 30 * time.Second, DrainTimeout: 30 * time.Second,
	}
}

// getWindowRequestCount returns the number of requests that a session keeps in flight in a closed loop.
func (o *Options) getWindowRequestCount() int {
	typical := protocol.Request{InstructionCount: uint16(o.RequestSize), Payload: make([]byte, o.RequestSize*instructionCapacity)}
	return max(1, o.Session.WindowSize/typical.Weight())
}

func (o *Options) validate() error {
	switch {
	case o.RequestSize < 1 || o.RequestSize > client.MaxInstructions:
		return fmt.Errorf("request size is %d, expected 1 to %d", o.RequestSize, client.MaxInstructions)
	case !(o.Skew >= 0 && o.Skew <= maxSkew):
		return fmt.Errorf("skew is %v, expected 0 to %d", o.Skew, maxSkew)
	case o.SessionCount < 0 || o.SessionCount > maxSessionCount:
		return fmt.Errorf("client count is %d, expected 1 to %d, or 0 for the default", o.SessionCount, maxSessionCount)
	case o.Shard < 0 || o.Shard >= o.ShardCount || o.ShardCount > maxSessionCount:
		return fmt.Errorf("shard is %d/%d, expected I/N with 0 <= I < N <= %d", o.Shard, o.ShardCount, maxSessionCount)
	case o.SessionCount > 0 && o.SessionCount < o.ShardCount:
		return fmt.Errorf("client count is %d, expected at least %d, one for each shard", o.SessionCount, o.ShardCount)
	case o.UsesGateways && o.HistoryPath != "":
		return errors.New("a history records signed requests, which a gateway does not show; omit --history or --gateways")
	case o.UsesPaymentStreams && !o.UsesGateways:
		return errors.New("a payment stream is an endpoint of a gateway; add --gateways or omit --stream")
	case o.IsInstant && (!o.UsesGateways || o.UsesPaymentStreams):
		return errors.New("the instant load needs HTTP calls that wait independently; add --gateways and omit --stream, or omit --instant")
	case o.ConnectionLimit < 0:
		return fmt.Errorf("connection limit is %d, expected at least 1, or 0 for the default", o.ConnectionLimit)
	case !slices.IsSorted(o.PhaseEnds):
		return fmt.Errorf("phase ends are %v, expected an ascending order", o.PhaseEnds)
	case o.OpenTimeout <= 0 || o.DrainTimeout <= 0:
		return fmt.Errorf("open timeout is %v and drain timeout is %v, expected both to be positive", o.OpenTimeout, o.DrainTimeout)
	}
	return nil
}

// Load is one phase of traffic.
type Load struct {
	// Rate is in instructions per second over all shards. 0 means as fast as the cluster answers.
	Rate int
	// Duration 0 means until the context ends.
	Duration time.Duration
	// StartTime is the zero time to start at once.
	StartTime time.Time
}

func (l Load) validate() error {
	if l.Rate < 0 || l.Rate > maxRate {
		return fmt.Errorf("rate is %d, expected 1 to %d, or 0 to find the peak", l.Rate, maxRate)
	}
	if l.Duration < 0 {
		return fmt.Errorf("duration is %v, expected a positive one", l.Duration)
	}
	return nil
}
