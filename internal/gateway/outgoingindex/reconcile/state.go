package reconcile

import (
	"context"
	"fmt"
	"slices"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/payment"
)

// State is what the ledger holds about one member's payments at one position of the order.
type State struct {
	Sequence protocol.Sequence
	Index    uint32
	// Payer is the result of payment.AppendReadPayer.
	Payer payment.Result
	// HasPredecessor means that the member owns the accounts of a former member.
	HasPredecessor bool
	// keys holds the result of payment.AppendReadKey for each key of the member.
	keys map[protocol.KeyID]payment.Result
	// partitions holds the result of payment.AppendReadPartition for each live partition.
	partitions map[payment.Date]payment.Result
}

// ReadState orders a read of the member's state. The instructions in prefix execute
// directly before it, in the same request.
func (r *Reconciler) ReadState(ctx context.Context, session *client.Session, estimate payment.Result, prefix ...[]byte) (*State, error) {
	keys := r.Reader.GetEpochs().Latest().ListMemberKeys(r.Identity.Member)
	for {
		// All partitions are read in one request, so their days must be estimated before it executes.
		state, err := readDays(ctx, session, keys, listPartitions(&estimate), prefix)
		if err != nil || state.Payer.PaymentCount == 0 || estimate.Cutoff <= state.Payer.Cutoff && state.Payer.Today <= estimate.Today {
			return state, err
		}
		estimate, prefix = state.Payer, nil
	}
}

func listPartitions(calendar *payment.Result) []payment.Date {
	days := []payment.Date{0}
	// A payment.Date would overflow after the last date.
	for day := int(max(calendar.Cutoff, 1)); day <= int(calendar.Today); day++ {
		days = append(days, payment.Date(day))
	}
	return days
}

// countMissingByKind returns the numbers of the payments from version 2 on that summaries do not cover.
func (s *State) countMissingByKind(summaries []*outgoingindex.Summary) (dated, undated uint64) {
	heldCounts := map[payment.Date]uint64{}
	for _, held := range summaries {
		heldCounts[held.Partition] = held.Count
	}
	for date, partition := range s.partitions {
		if count := partition.PaymentCount - min(partition.PaymentCount, heldCounts[date]); date == 0 {
			undated = count
		} else {
			dated += count
		}
	}
	return dated, undated
}

func (s *State) hasVersion1History() bool {
	for _, key := range s.keys {
		if key.Version1Sequence != 0 {
			return true
		}
	}
	return false
}

func readDays(ctx context.Context, session *client.Session, keys []protocol.KeyID, days []payment.Date, prefix [][]byte) (*State, error) {
	instructions := append(slices.Clone(prefix), payment.AppendReadPayer(nil))
	for _, key := range keys {
		instructions = append(instructions, payment.AppendReadKey(nil, uint16(key)))
	}
	for _, day := range days {
		instructions = append(instructions, payment.AppendReadPartition(nil, day))
	}
	call, err := session.Send(ctx, append(instructions, payment.AppendReadPredecessor(nil, 0)))
	if err != nil {
		return nil, err
	}
	reply, err := call.Wait(ctx)
	if err != nil {
		return nil, err
	}
	var results []payment.Result
	for _, encoded := range reply.Results[len(prefix):len(instructions)] {
		result, err := payment.DecodeResult(encoded)
		if err != nil || result.Reason != payment.ReasonNone {
			return nil, fmt.Errorf("the ledger answered a read of the member's state with %x", encoded)
		}
		results = append(results, result)
	}
	predecessor, err := payment.DecodeResult(reply.Results[len(instructions)])
	if err != nil {
		return nil, err
	}
	state := &State{
		HasPredecessor: predecessor.Reason == payment.ReasonNone,
		Sequence:       protocol.Sequence(reply.Sequence), Index: uint32(reply.Index), Payer: results[0],
		keys: make(map[protocol.KeyID]payment.Result), partitions: make(map[payment.Date]payment.Result),
	}
	for index, key := range keys {
		state.keys[key] = results[1+index]
	}
	for _, partition := range results[1+len(keys):] {
		if partition.PaymentCount > 0 {
			state.partitions[partition.Partition] = partition
		}
	}
	return state, nil
}
