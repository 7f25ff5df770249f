package reconcile

// A successor may resend the returns of a former member. See journal/bugs/w3943-expired-return-of-a-predecessor.md.

import (
	"context"
	"fmt"
	"slices"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/signedfile"
	"mirova.example/viewsync/internal/support/wait"
)

// GetInherited returns the set of a former member, which the Run of v runs too. It returns nil if that member joined under protocol
// version 4 or later, or if the operator has declared the IDs.
func (v *Version2Returns) GetInherited(former protocol.MemberID) *Version2Returns {
	if v.isDeclared || !hasJoinedBeforeVersion4(v.client.GetEpochs(), former) {
		return nil
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.inherited[former] == nil {
		v.inherited[former] = &Version2Returns{
			client: v.client, member: former, isInherited: true, logger: v.logger,
			file:    signedfile.File{Path: fmt.Sprint(v.file.Path, "-", former), Context: fmt.Sprint(v.file.Context, " ", former)},
			targets: make(chan protocol.Sequence, 1), idHashes: map[[16]byte]bool{}, delay: errNoBlockRead,
		}
		v.added <- v.inherited[former]
	}
	return v.inherited[former]
}

func hasJoinedBeforeVersion4(epochs *protocol.Epochs, member protocol.MemberID) bool {
	for epoch := range epochs.Latest().Epoch + 1 {
		if committee := epochs.GetCommittee(epoch); int(member) < len(committee.Members) {
			return committee.Version < protocol.Version4
		}
	}
	return false
}

// readBlocks advances the cursor through the blocks that follow after, up to last. It fails only if ctx ends.
func (v *Version2Returns) readBlocks(ctx context.Context, after, last protocol.Sequence) error {
	// The pages add their IDs in any order, and yield their last block.
	scan := query.Scan[protocol.Sequence]{Reader: v.client.GetReader(), Timeout: returnPageTimeout, ConvertPage: func(blocks []protocol.ExecutedBlock) (protocol.Sequence, error) {
		entries, err := query.ListEntries(blocks)
		v.addEntries(slices.DeleteFunc(entries, func(entry query.Entry) bool { return entry.Member != v.member }))
		return blocks[len(blocks)-1].Block.Sequence, err
	}}
	advanceCursor := func(cursor protocol.Sequence) error {
		v.updateState(func() {
			v.cursor = max(v.cursor, cursor)
			v.delay = fmt.Errorf("it is reading block %d of %d for former member %d, which f+1 replicas must have online", v.cursor+1, last, v.member)
		})
		return nil
	}
	for {
		_ = advanceCursor(after)
		if scan.Run(ctx, v.cursor+1, last, advanceCursor) == nil {
			return nil
		}
		if err := wait.Sleep(ctx, pageRetryDelay); err != nil {
			return err
		}
	}
}
