package node

// HistoryStatus describes the range of history with the fewest copies, among those that are neither in this
// replica's archive nor offline. The sequences are 0 if there is none.
type HistoryStatus struct {
	FirstSequence uint64 `json:"rarest_first_sequence"`
	LastSequence  uint64 `json:"rarest_last_sequence"`
	// ClaimedCopies counts this replica and the reachable voters that claim the range.
	ClaimedCopies int `json:"claimed_copies"`
	// AssuredCopies remain if f of the claims are false.
	AssuredCopies int `json:"assured_copies"`
	// IsRedundant is set if a quorum of the other voters claims every such range, so at least f+1 correct ones hold
	// it, and Archived is redundant too.
	IsRedundant bool           `json:"redundant"`
	Archived    ArchivedStatus `json:"archived"`
	Missing     MissingStatus  `json:"missing"`
	// ScarceBlockCount is backfill.CopyReport.ScarceBlockCount.
	ScarceBlockCount uint64 `json:"scarce_blocks_to_fetch"`
}

// ArchivedStatus describes the range in this replica's archive with the fewest copies. The sequences are 0 if there
// is none.
type ArchivedStatus struct {
	FirstSequence uint64 `json:"rarest_first_sequence"`
	LastSequence  uint64 `json:"rarest_last_sequence"`
	// ClaimedCopies counts an archive that replicas share once.
	ClaimedCopies int `json:"claimed_copies"`
	// IsRedundant is set if the range has a copy. An archive on the log's disk needs a quorum of other copies.
	IsRedundant bool `json:"redundant"`
}

// MissingStatus describes the pruned blocks that are neither in this replica's archive nor offline.
type MissingStatus struct {
	FirstSequence uint64 `json:"first_sequence"`
	LastSequence  uint64 `json:"last_sequence"`
	BlockCount    uint64 `json:"blocks"`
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
	report, committee := n.backfill.CountCopies(), n.identity.Committee
	rarest, archived := report.Unarchived, report.Archived
	return HistoryStatus{
		FirstSequence: uint64(rarest.First), LastSequence: uint64(rarest.Last),
		ClaimedCopies: rarest.GetCount(), AssuredCopies: rarest.GetCount() - min(rarest.PeerCount, committee.MaxFaulty()),
		IsRedundant:      rarest.PeerCount >= committee.Quorum() && report.IsArchiveRedundant,
		Archived:         ArchivedStatus{uint64(archived.First), uint64(archived.Last), archived.GetCount(), report.IsArchiveRedundant},
		Missing:          MissingStatus{uint64(report.Missing.Min()), uint64(report.Missing.Max()), report.Missing.Count()},
		ScarceBlockCount: report.ScarceBlockCount,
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
