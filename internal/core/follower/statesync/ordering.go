package statesync

import "mirova.example/viewsync/internal/protocol"

// Ordering is what state sync needs from the current epoch's ordering instance.
type Ordering interface {
	GetLeader() protocol.MemberID
	GetEnteredView() protocol.View
	// GetProgress returns the newest certificates that the instance holds.
	GetProgress() protocol.Progress
	// SendCertificates sends peer each certificate that is newer than its progress.
	SendCertificates(peer protocol.MemberID, progress protocol.Progress)
	// GetPrepareTarget returns the block whose ancestors and batches are needed for the next PREPARE.
	GetPrepareTarget() (protocol.BlockID, bool)
	// FindMissingHighest returns a request for the header of the highest prepare certificate, or nil.
	FindMissingHighest() *protocol.HeaderRequest
	// MayArrive reports whether a missing batch is still expected from its origin.
	MayArrive(ref *protocol.BatchRef) bool
	// RecordFetch notes that peer lacked the proposed batch at location.
	RecordFetch(peer protocol.MemberID, location protocol.LanePosition)
}
