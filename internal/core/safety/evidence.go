package safety

import (
	"slices"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

type evidenceList []protocol.Equivocation

// Code implements protocol.Codable.
func (l *evidenceList) Code(c *protocol.Codec) {
	protocol.List(c, (*[]protocol.Equivocation)(l), protocol.MaxReplicas)
}

// Evidence holds the first proof of equivocation against each member, across restarts and epochs.
type Evidence struct {
	runtime environment.Runtime
	log     *groupcommit.Queue
	proofs  evidenceList
}

// LoadEvidence restores the proofs from recovery.
func LoadEvidence(runtime environment.Runtime, log *groupcommit.Queue, recovery *storage.Recovery) (*Evidence, error) {
	e := &Evidence{runtime: runtime, log: log}
	_, err := groupcommit.LoadRegister(recovery, groupcommit.RegisterEvidence, &e.proofs)
	return e, err
}

// ListProofs returns the proofs. The caller must not modify them.
func (e *Evidence) ListProofs() []protocol.Equivocation { return e.proofs }

// HasProof reports whether there is a proof against signer.
func (e *Evidence) HasProof(signer protocol.MemberID) bool {
	return slices.ContainsFunc(e.proofs, func(proof protocol.Equivocation) bool { return proof.Signer == signer })
}

// AddProof keeps a verified proof unless there is one against its signer.
func (e *Evidence) AddProof(proof *protocol.Equivocation) {
	if e.HasProof(proof.Signer) {
		return
	}
	e.runtime.Mark("equivocation_recorded")
	e.runtime.Logger.Error("a replica signed two conflicting statements",
		"signer", proof.Signer, "epoch", proof.Epoch, "view", proof.Blocks[0].View, "sequence", proof.Blocks[0].Sequence)
	updated := append(slices.Clip(e.proofs), *proof)
	e.proofs = updated
	e.log.SetRegister(groupcommit.RegisterEvidence, &updated)
}
