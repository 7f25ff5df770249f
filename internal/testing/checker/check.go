package checker

import (
	"context"
	"fmt"
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// Input is everything that a run left behind.
type Input struct {
	Committee *protocol.Committee
	Rules     LedgerRules
	// AccountCount is the number of generated opening accounts.
	AccountCount int
	// Reference is a correct replica's log without gaps. ReferenceDigest is its digest.
	Reference       Log
	ReferenceDigest *LogDigest
	// Logs are the digests of the other correct replicas.
	Logs    []*LogDigest
	Clients []*ClientDigest
	// Statuses is empty unless the replicas were polled.
	Statuses StatusRecord
	// UnrecordedMembers may have sessions that no client digest covers.
	UnrecordedMembers []int
	// Output, unless it is nil, receives the state of the checker's ledger. It takes memory for every transfer.
	Output *LedgerState
}

// Summary counts what was checked.
type Summary struct {
	Logs            int    `json:"logs"`
	Blocks          uint64 `json:"blocks"`
	Instructions    uint64 `json:"instructions"`
	SavedRequests   uint64 `json:"saved_requests"`
	RefusedRequests int    `json:"refused_requests"`
	UnknownRequests int    `json:"unknown_requests"`
}

func (s Summary) String() string {
	return fmt.Sprintf("Checked %d logs of %d blocks and %d instructions against %d saved, %d refused and %d unknown requests",
		s.Logs, s.Blocks, s.Instructions, s.SavedRequests, s.RefusedRequests, s.UnknownRequests)
}

// Check replays the reference log and compares every digest with it. An error means that the check
// could not be completed.
func Check(ctx context.Context, input *Input) (Summary, Violations, error) {
	logs := append([]*LogDigest{input.ReferenceDigest}, input.Logs...)
	summary := Summary{Logs: len(logs), Blocks: input.ReferenceDigest.LastSequence}
	violations := slices.Clone(input.Statuses.Violations)
	generator := payment.AccountGenerator{MemberCount: input.Committee.MemberCount(), IsRealistic: input.Rules.HasRealisticAccounts}
	replay := &replay{
		committee: input.Committee, violations: &violations, sessions: sessionTable{keys: map[protocol.KeyID]*keySessions{}},
		ledger:    newSequentialLedger(generator, input.AccountCount, input.Rules),
		isRefused: map[uint64]bool{}, groups: groupTable{},
	}
	replay.ledger.output = input.Output
	saved := groupTable{}
	for _, client := range input.Clients {
		violations.Merge(client.Violations)
		for _, group := range client.Groups {
			saved.addSums(group.GroupID, group.GroupSums)
			summary.SavedRequests += group.Count
		}
		for _, digest := range client.Unknown {
			replay.isRefused[digest] = false
		}
		for _, digest := range client.Refused {
			replay.isRefused[digest] = true
		}
		summary.RefusedRequests += len(client.Refused)
		summary.UnknownRequests += len(client.Unknown)
	}

	prefixSums, err := replayReference(ctx, input, replay)
	if err != nil {
		return summary, violations, err
	}
	if input.Output != nil {
		input.Output.Balances, input.Output.ClosedDays = replay.ledger.balances, replay.ledger.closedDays
	}
	summary.Instructions = replay.instructionCount
	violations.compareGroups(input, replay.committee, saved, replay.groups)
	violations.compareViews(logs, input.Statuses.highest)
	err = violations.compareLogs(logs, prefixSums)
	return summary, violations, err
}

// replayReference returns, for each sequence from 0, the sum of the hashes of the entries through it.
func replayReference(ctx context.Context, input *Input, replay *replay) ([]Hashes, error) {
	prefixSums := []Hashes{{}}
	for sequence := uint64(1); sequence <= input.ReferenceDigest.LastSequence; sequence++ {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		entry, err := input.Reference.ReadEntry(sequence)
		if err != nil {
			return nil, err
		}
		if entry == nil {
			return nil, fmt.Errorf("replica %d lacks block %d; the check needs a replica with a complete history", input.ReferenceDigest.Replica, sequence)
		}
		replay.executeEntry(sequence, entry)
		if status, found := input.Statuses.bySequence[sequence]; found {
			replay.violations.compareStatus(status, entry.Block.Hash.String(), replay.instructionCount)
		}
		prefixSums = append(prefixSums, prefixSums[sequence-1])
		prefixSums[sequence].addHashes(hashEntry(sequence, entry))
	}
	return prefixSums, nil
}

func (v *Violations) compareGroups(input *Input, committee *protocol.Committee, saved, executed groupTable) {
	describeGroup := func(id GroupID) string {
		return fmt.Sprintf("key %d, session %d, numbers %d to %d", id.Key, id.Session, id.FirstNumber, id.FirstNumber+groupLength-1)
	}
	for _, id := range saved.listIDs() {
		switch client, log := saved[id], executed[id]; {
		case log.Count < client.Count:
			v.Add(Lost, "%s: the client saw %d requests saved, but the log has %d", describeGroup(id), client.Count, log.Count)
		case log.Count > client.Count:
			v.Add(Unrequested, "%s: the log has %d requests, but the client sent %d", describeGroup(id), log.Count, client.Count)
		case log.Contents != client.Contents:
			v.Add(Lost, "%s: the log has other content than a request that the client saw saved", describeGroup(id))
		case log.Positions != client.Positions:
			v.Add(Reordered, "%s: the log has a request at another sequence or index than the client was told", describeGroup(id))
		case log.Outcomes != client.Outcomes:
			v.Add(WrongOutcome, "%s: the client was told another result than the sequential ledger's", describeGroup(id))
		}
	}
	for _, id := range executed.listIDs() {
		if saved[id].Count == 0 && !slices.Contains(input.UnrecordedMembers, int(committee.ClientKeys[id.Key].Member)) {
			v.Add(Unrequested, "%s: the log has %d requests that are in no client history", describeGroup(id), executed[id].Count)
		}
	}
}

// compareViews requires a stored, valid NEW-VIEW at or above every view that a replica reported.
func (v *Violations) compareViews(logs []*LogDigest, highest Status) {
	if highest.View > 0 && !slices.ContainsFunc(logs, func(log *LogDigest) bool { return !highest.isAfter(log.Epoch, log.View) }) {
		v.Add(Uncertified, "replica %d reported view %d, but no log holds a valid NEW-VIEW that high", highest.Replica, highest.View)
	}
}

// compareLogs compares every segment with the reference, which is logs[0]. Single blocks beyond its
// end are compared with the first log that has them.
func (v *Violations) compareLogs(logs []*LogDigest, prefixSums []Hashes) error {
	type replicaHashes struct {
		replica int
		Hashes
	}
	beyondReference := map[uint64]replicaHashes{}
	for _, log := range logs {
		v.Merge(log.Violations)
		for _, segment := range log.Segments {
			var expected replicaHashes
			switch {
			case segment.First == 0 || segment.First > segment.Last:
				return fmt.Errorf("the digest of replica %d has a segment from %d to %d", log.Replica, segment.First, segment.Last)
			case segment.Last < uint64(len(prefixSums)):
				before, through := prefixSums[segment.First-1], prefixSums[segment.Last]
				expected = replicaHashes{logs[0].Replica, Hashes{through.Blocks - before.Blocks, through.Results - before.Results}}
			case segment.First < segment.Last:
				return fmt.Errorf("replica %d ends at block %d, too far beyond block %d of replica %d; check against the longer log",
					log.Replica, log.LastSequence, logs[0].LastSequence, logs[0].Replica)
			default:
				if _, found := beyondReference[segment.First]; !found {
					beyondReference[segment.First] = replicaHashes{log.Replica, segment.Hashes}
				}
				expected = beyondReference[segment.First]
			}
			if segment.Blocks != expected.Blocks {
				v.Add(Forked, "replicas %d and %d have different blocks within %d to %d", expected.replica, log.Replica, segment.First, segment.Last)
			} else if segment.Results != expected.Results {
				v.Add(WrongOutcome, "replicas %d and %d have different results within blocks %d to %d", expected.replica, log.Replica, segment.First, segment.Last)
			}
		}
	}
	return nil
}
