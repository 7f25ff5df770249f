package peers

import (
	"fmt"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

// quarantineDuration is how long the messages of a peer that proved faulty are dropped.
const quarantineDuration = 5 * time.Second

// Verifier checks the input of peers off the loop, and quarantines those whose input is invalid.
type Verifier struct {
	runtime     environment.Runtime
	quarantines []quarantine
}

// quarantine holds the times until which a peer's batches, and its other messages, are dropped.
type quarantine struct {
	batchesUntil, until time.Duration
}

// NewVerifier returns a verifier that has quarantined nobody.
func NewVerifier(runtime environment.Runtime) *Verifier {
	return &Verifier{runtime: runtime, quarantines: make([]quarantine, protocol.MaxReplicas)}
}

// Quarantine drops the messages of peer for a while. It is only for input that no correct replica
// sends, and bounds the verification time that a faulty peer can waste.
func (v *Verifier) Quarantine(peer protocol.MemberID, cause error) {
	v.quarantineVoter(peer, cause)
	v.quarantines[peer].batchesUntil = v.quarantines[peer].until
}

// quarantineVoter is Quarantine for an invalid statement. It keeps accepting the batches of peer: other
// replicas order them, and each one that is dropped here delays a vote by a fetch.
func (v *Verifier) quarantineVoter(peer protocol.MemberID, cause error) {
	v.runtime.Mark("peer_quarantined")
	if !v.IsQuarantined(peer) {
		v.runtime.Logger.Warn("ignoring a peer that sent invalid input", "peer", peer, "cause", cause)
	}
	v.quarantines[peer].until = v.runtime.Now() + quarantineDuration
}

// IsQuarantined reports whether the messages of peer, apart from batches, are being dropped.
func (v *Verifier) IsQuarantined(peer protocol.MemberID) bool {
	return v.runtime.Now() < v.quarantines[peer].until
}

// WasQuarantined reports whether peer has been quarantined within the last period.
func (v *Verifier) WasQuarantined(peer protocol.MemberID, period time.Duration) bool {
	until := v.quarantines[peer].until
	return until > 0 && v.runtime.Now() < until+period
}

// IsDropping reports whether the messages of peer in class are being dropped.
func (v *Verifier) IsDropping(peer protocol.MemberID, class protocol.Class) bool {
	if class == protocol.ClassBatch {
		return v.runtime.Now() < v.quarantines[peer].batchesUntil
	}
	return v.IsQuarantined(peer)
}

// WithRuntime returns a verifier with the same quarantines whose callbacks go through runtime.
func (v *Verifier) WithRuntime(runtime environment.Runtime) *Verifier {
	return &Verifier{runtime: runtime, quarantines: v.quarantines}
}

// IsSignedBySender reports whether statement names from as its signer, and quarantines from if not.
func (v *Verifier) IsSignedBySender(from protocol.MemberID, statement protocol.Signed) bool {
	if statement.GetSigner() != from {
		v.Quarantine(from, fmt.Errorf("%T is signed by replica %d", statement, statement.GetSigner()))
	}
	return statement.GetSigner() == from
}

// Verify runs check off the loop, then accept on the loop. If check fails, it quarantines peer
// instead. State may have changed before accept runs.
func (v *Verifier) Verify(peer protocol.MemberID, check func() error, accept func()) {
	v.submitCheck(peer, check, accept, v.Quarantine)
}

// VerifyStatements is Verify for statements that peer signed as a voter.
func (v *Verifier) VerifyStatements(peer protocol.MemberID, check func() error, accept func()) {
	v.submitCheck(peer, check, accept, v.quarantineVoter)
}

func (v *Verifier) submitCheck(peer protocol.MemberID, check func() error, accept func(), reject func(protocol.MemberID, error)) {
	var err error
	v.runtime.Submit(environment.QueueVerify, func() { err = check() }, func() {
		if err != nil {
			reject(peer, err)
			return
		}
		accept()
	})
}

// VerifySelection checks statements of collector, each received from its signer, in one batch off the
// loop. It removes the invalid ones, quarantines their signers, and tells done whether all were valid.
func VerifySelection[T protocol.Collectable](v *Verifier, collector *protocol.Collector[T], statements []T, done func(areValid bool)) {
	var invalid []T
	committee := collector.BeginVerification()
	v.runtime.Submit(environment.QueueVerify, func() { invalid = protocol.FindInvalid(committee, statements) }, func() {
		collector.EndVerification(invalid)
		for _, statement := range invalid {
			v.quarantineVoter(statement.GetSigner(), protocol.ErrInvalidSignature)
		}
		done(len(invalid) == 0)
	})
}
