package environment

import (
	"log/slog"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// quarantineDuration is how long the messages of a peer that proved faulty are dropped.
const quarantineDuration = 5 * time.Second

// Context is what every state machine of one node shares.
type Context struct {
	Environment
	protocol.Identity
	Tuning Tuning
	Logger *slog.Logger
	// OnMark, if set, is called with the name of each rare branch that is reached.
	OnMark func(name string)
	// Timeout is the current view timeout and RoundTrip the quorum-th fastest round trip. NetworkTimeout
	// is Timeout without its growth after failed views, which must not slow down repair. Package pacemaker
	// keeps all three up to date.
	Timeout        time.Duration
	NetworkTimeout time.Duration
	RoundTrip      time.Duration
	// BaseRoundTrip is RoundTrip without queueing: it uses each peer's lowest sample, so it
	// measures distance and does not rise with load.
	BaseRoundTrip time.Duration
	// WriteDelay is the duration of the slowest recent log write, of this replica or of the quorum-th
	// fastest one, whichever is longer.
	WriteDelay time.Duration

	quarantinedUntil []time.Duration
}

// NewContext returns the context of the replica with identity.
func NewContext(environment Environment, identity protocol.Identity, tuning Tuning, logger *slog.Logger) *Context {
	return &Context{
		Environment: environment, Identity: identity, Tuning: tuning, Logger: logger,
		Timeout: identity.Committee.BaseTimeout, NetworkTimeout: identity.Committee.BaseTimeout,
		quarantinedUntil: make([]time.Duration, identity.Committee.MemberCount()),
	}
}

// Mark records that a rare branch was reached, for coverage reports and metrics.
func (c *Context) Mark(name string) {
	if c.OnMark != nil {
		c.OnMark(name)
	}
}

// Quarantine drops the messages of peer for a while. It is only for input that no correct replica
// sends, and bounds the verification time that a faulty peer can waste.
func (c *Context) Quarantine(peer protocol.MemberID, cause error) {
	c.Mark("peer_quarantined")
	if !c.IsQuarantined(peer) {
		c.Logger.Warn("ignoring a peer that sent invalid input", "peer", peer, "cause", cause)
	}
	c.quarantinedUntil[peer] = c.Now() + quarantineDuration
}

// IsQuarantined reports whether the messages of peer are being dropped.
func (c *Context) IsQuarantined(peer protocol.MemberID) bool {
	return c.Now() < c.quarantinedUntil[peer]
}

// Verify runs check off the loop, then accept on the loop. If check fails, it quarantines peer
// instead. State may have changed before accept runs.
func (c *Context) Verify(peer protocol.MemberID, check func() error, accept func()) {
	var err error
	c.Submit(QueueVerify, func() { err = check() }, func() {
		if err != nil {
			c.Quarantine(peer, err)
			return
		}
		accept()
	})
}

// VerifySet checks statements, each received from its signer, in one batch off the loop. It
// quarantines the signers of invalid ones and passes those statements to done.
func VerifySet[T protocol.Signed](c *Context, statements []T, done func(invalid []T)) {
	var invalid []T
	c.Submit(QueueVerify, func() { invalid = protocol.FindInvalid(c.Committee, statements) }, func() {
		for _, statement := range invalid {
			c.Quarantine(statement.GetSigner(), protocol.ErrInvalidSignature)
		}
		done(invalid)
	})
}

// Pacer spaces out an action that is attempted after every event.
type Pacer struct {
	context   *Context
	nextRunAt time.Duration
	scheduled bool
}

// NewPacer returns a Pacer that is ready.
func (c *Context) NewPacer() *Pacer { return &Pacer{context: c} }

// IsReady reports whether the interval has passed. If not, it schedules an event for then.
func (p *Pacer) IsReady() bool {
	wait := p.nextRunAt - p.context.Now()
	if wait > 0 && !p.scheduled {
		p.scheduled = true
		p.context.After(wait, func() { p.scheduled = false })
	}
	return wait <= 0
}

// StartInterval begins an interval during which IsReady is false.
func (p *Pacer) StartInterval(interval time.Duration) { p.nextRunAt = p.context.Now() + interval }
