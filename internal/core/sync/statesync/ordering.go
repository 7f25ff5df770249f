package statesync

import "mirova.example/viewsync/internal/protocol"

// Ordering is what state sync needs from the current epoch's ordering instance.
type Ordering interface {
	// GetProgress returns the newest certificates that the instance holds.
	GetProgress() protocol.Progress
	// SendCertificates sends peer each certificate that is newer than its progress.
	SendCertificates(peer protocol.MemberID, progress protocol.Progress)
}
