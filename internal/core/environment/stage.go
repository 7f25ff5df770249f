package environment

import "time"

// Stage is a timed part of a request's way through its origin.
type Stage uint8

// Stages. The three stages of a block overlap, because each begins when the replica has the proposal.
const (
	// StageBatching lasts from the admission of a batch's first request until the batch is sealed.
	StageBatching Stage = iota
	// StageOrdering lasts from then until the origin commits the batch.
	StageOrdering
	// StagePrepare lasts until the replica holds and has checked the block's batches, and so queues its PREPARE.
	StagePrepare
	// StagePrepareCertificate lasts until the replica has a prepare certificate of the block or a descendant.
	StagePrepareCertificate
	// StageCommitCertificate lasts until it has such a commit certificate.
	StageCommitCertificate
	// StageExecution lasts from the commit of a block until it is executed.
	StageExecution
	StageCount
)

func (s Stage) String() string {
	return [StageCount]string{"batching", "ordering", "prepare", "prepare_certificate", "commit_certificate", "execution"}[s]
}

// RecordStage reports that stage, which began at startTime, has just ended.
func (r Runtime) RecordStage(stage Stage, startTime time.Duration) {
	if r.OnStage != nil {
		r.OnStage(stage, r.Now()-startTime)
	}
}
