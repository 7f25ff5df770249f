package admin

const (
	// lateCommitSampleCount covers the commits that were in flight when a quorum was lost.
	lateCommitSampleCount = 2
	// formingSampleCount covers the time in which the voters of a new quorum confirm their disks and elect a leader.
	formingSampleCount = 2 * samplesPerWindow
)

// quorumTransition remembers the latest loss and return of a quorum. See journal/settlement-status.md.
type quorumTransition struct {
	// lateCommitSampleCount and formingSampleCount count down from the constants of the same names.
	lateCommitSampleCount, formingSampleCount int
	// finalSequence is the cluster's position after the last commit of the latest quorum that this replica has seen.
	finalSequence uint64
}

func (t *quorumTransition) addSample(status *Status) {
	if status.QuorumMargin >= 0 {
		t.lateCommitSampleCount = lateCommitSampleCount
	} else if t.lateCommitSampleCount > 0 {
		t.lateCommitSampleCount--
		t.finalSequence = getClusterPosition(status).sequence
	}
	t.formingSampleCount = max(0, t.formingSampleCount-1)
	if status.ReachableCount < status.Quorum {
		t.formingSampleCount = formingSampleCount
	}
}

// hasAdvancedWithoutQuorum reports whether the cluster has reached sequence after this replica lost its quorum.
func (t *quorumTransition) hasAdvancedWithoutQuorum(sequence uint64) bool {
	return t.lateCommitSampleCount == 0 && sequence > t.finalSequence
}
