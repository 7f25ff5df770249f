package node

// HistoryStatus describes the range of history with the fewest copies, among those that this replica has
// neither archived nor pruned. The sequences are 0 if there is none.
type HistoryStatus struct {
	FirstSequence uint64 `json:"rarest_first_sequence"`
	LastSequence  uint64 `json:"rarest_last_sequence"`
	// ClaimedCopies counts this replica and the reachable voters that claim the range.
	ClaimedCopies int `json:"claimed_copies"`
	// AssuredCopies remain if f of the claims are false.
	AssuredCopies int `json:"assured_copies"`
	// IsRedundant is set if a quorum of the other voters claims every range, so at least f+1 correct ones hold it.
	IsRedundant bool `json:"redundant"`
}

// SyncStatus describes what this process fetches from its peers.
type SyncStatus struct {
	// BytesPerSecond is 0 while nothing is being fetched.
	BytesPerSecond uint64 `json:"bytes_per_second"`
	// RemainingBytes is the state and the committed blocks that are known to be missing. Backfill is not included.
	RemainingBytes uint64 `json:"remaining_bytes"`
	// SecondsLeft is nil while bytes remain and the rate is unknown.
	SecondsLeft *float64 `json:"seconds_left"`
	// DuplicateBytes is the part of ReceivedBytes that was no longer needed when it arrived.
	ReceivedBytes  uint64 `json:"received_bytes"`
	DuplicateBytes uint64 `json:"duplicate_bytes"`
}

func (n *Node) getHistoryStatus() HistoryStatus {
	rarest, committee := n.backfill.FindRarestRange(), n.identity.Committee
	return HistoryStatus{
		FirstSequence: uint64(rarest.First), LastSequence: uint64(rarest.Last),
		ClaimedCopies: rarest.GetCount(), AssuredCopies: rarest.GetCount() - min(rarest.PeerCount, committee.MaxFaulty()),
		IsRedundant: rarest.PeerCount >= committee.Quorum(),
	}
}

func (n *Node) getSyncStatus() SyncStatus {
	statistics := n.scheduler.GetStatistics()
	progress := n.stateSync.GetProgress()
	status := SyncStatus{
		BytesPerSecond: uint64(statistics.BytesPerSecond), RemainingBytes: progress.TotalBytes - progress.FetchedBytes + n.repair.GetRemainingBytes(),
		ReceivedBytes: statistics.ReceivedBytes, DuplicateBytes: statistics.DuplicateBytes,
	}
	if status.BytesPerSecond > 0 || status.RemainingBytes == 0 {
		status.SecondsLeft = new(float64(status.RemainingBytes) / float64(max(status.BytesPerSecond, 1)))
	}
	return status
}
