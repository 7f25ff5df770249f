// Package checker tests client histories and replica logs against the promises of a cluster.
//
// It uses the product's packages only to read and decode bytes. The ledger, the session rules, the
// quorum size, the signature checks and the comparison of chains are written again here, in the
// simplest form, so that a mistake in a replica is not repeated by its checker.
//
// Logs and histories are first reduced to digests, each on the machine that holds it. Check then
// replays one complete log and compares every digest with it.
package checker

import "fmt"

// Kind classifies a violation.
type Kind string

// The kinds of violation.
const (
	Lost                Kind = "lost"                  // a saved request is not in the log
	Reordered           Kind = "reordered"             // a saved request has another position
	Duplicated          Kind = "duplicated"            // a request took effect twice
	Forked              Kind = "forked"                // replicas disagree about a sequence
	WrongOutcome        Kind = "wrong_outcome"         // a result differs from the sequential ledger's
	Unrequested         Kind = "unrequested"           // a refused or never sent request took effect
	BrokenChain         Kind = "broken_chain"          // a block does not extend its predecessor
	Uncertified         Kind = "uncertified"           // a view or a commit lacks a quorum's signatures
	CommitWithoutQuorum Kind = "commit_without_quorum" // a request was saved while no quorum was connected
	Regressed           Kind = "regressed"             // a process's view or executed sequence fell
)

// maxViolationsPerKind bounds the output, because one fault usually causes many violations.
const maxViolationsPerKind = 5

// Violation is one broken promise or expectation.
type Violation struct {
	Kind    Kind   `json:"kind"`
	Message string `json:"message"`
}

func (v Violation) String() string { return fmt.Sprintf("%s: %s", v.Kind, v.Message) }

// Violations holds the first violations of each kind.
type Violations []Violation

// Add records a violation unless enough of its kind are recorded.
func (v *Violations) Add(kind Kind, format string, arguments ...any) {
	count := 0
	for _, violation := range *v {
		if violation.Kind == kind {
			count++
		}
	}
	if count < maxViolationsPerKind {
		*v = append(*v, Violation{Kind: kind, Message: fmt.Sprintf(format, arguments...)})
	}
}

// Merge adds each of others.
func (v *Violations) Merge(others Violations) {
	for _, other := range others {
		v.Add(other.Kind, "%s", other.Message)
	}
}

// GetQuorum returns the smallest number of replicas of which any two sets share a correct one.
func GetQuorum(replicaCount int) int {
	faultLimit := (replicaCount - 1) / 3
	quorum := 1
	for 2*quorum-replicaCount <= faultLimit {
		quorum++
	}
	return quorum
}
