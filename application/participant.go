package application

// ParticipantHost is an optional interface of an Application whose cluster may have participants: members without a
// replica. A participant reads no block. It reads only the instructions that its keys signed, and those whose result
// has a Link to it.
type ParticipantHost interface {
	// UpdateParticipants receives participants that are new or have changed, in ascending order. New ones have
	// consecutive numbers, above those of all members with a replica. It is called between two requests, or after
	// the first BeginEpoch. context names no member and no key.
	UpdateParticipants(context Context, participants []Participant)
	// GetLastLinkedSequence returns the last block in which a result has a Link to member, or 0.
	GetLastLinkedSequence(member int) uint64
	// AppendLinks appends the links of result, which block sequence produced. It is called concurrently with every other
	// method. Once the state has reached that block, the links must depend only on the arguments.
	AppendLinks(links []Link, result []byte, sequence uint64) []Link
}

// Participant describes a member without a replica.
type Participant struct {
	Member int
	// ClientKey is the number of its client key, and the next number is that of its gateway key. Both numbers stay
	// when the keys are replaced, and Request.Session then starts again.
	ClientKey int
	// Generation counts the replacements of its keys.
	Generation int
	// IsSuspended means that it has no key in force. IsRemoved means that it has left for good.
	IsSuspended, IsRemoved bool
}

// Link says that an instruction concerns a participant.
type Link struct {
	Member int
	// PreviousSequence is the block of the previous Link to Member, possibly the same block, or 0 if there is none.
	PreviousSequence uint64
}
