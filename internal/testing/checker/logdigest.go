package checker

import (
	"context"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"mirova.example/viewsync/internal/protocol"
)

const (
	segmentLength = 256
	// tailLength is the number of final blocks that get a segment each, so that logs which end at
	// slightly different sequences can be compared to their ends.
	tailLength = 256
)

// Log is the stored history of one stopped replica.
type Log interface {
	GetLastSequence() uint64
	// ReadEntry returns nil if the block or its results are absent or damaged.
	ReadEntry(sequence uint64) (*Entry, error)
	// ReadNewView returns the NEW-VIEW of the installed view, or nil in view 0.
	ReadNewView() (*protocol.NewView, error)
}

// Entry is one executed block.
type Entry struct {
	*protocol.FullBlock
	Results     protocol.BlockResults
	Certificate *protocol.Certificate // nil if a descendant's certificate committed the block
}

// Hashes summarize entries. They detect faults, and need not resist an adversary, because only the
// logs of correct replicas are compared. Each covers its sequence, so sums of them keep the order.
type Hashes struct {
	Blocks  uint64 `json:"blocks"`
	Results uint64 `json:"results"`
}

func (h *Hashes) addHashes(other Hashes) {
	h.Blocks += other.Blocks
	h.Results += other.Results
}

func hashEntry(sequence uint64, entry *Entry) Hashes {
	blocks := xxhash.NewWithSeed(sequence)
	_, _ = blocks.Write(protocol.Encode(entry.Block)) // xxhash never returns an error.
	for _, batch := range entry.Batches {
		_, _ = blocks.Write(batch.Encoded)
	}
	results := append(binary.BigEndian.AppendUint64(nil, sequence), protocol.Encode(&entry.Results)...)
	return Hashes{Blocks: blocks.Sum64(), Results: xxhash.Sum64(results)}
}

// Segment summarizes the consecutive entries from First through Last.
type Segment struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
	Hashes
}

// LogDigest summarizes one replica's log in about 100 bytes per segmentLength blocks.
type LogDigest struct {
	Replica int `json:"replica"`
	// View and Epoch are those of the stored NEW-VIEW if its signatures are valid, otherwise 0.
	View  uint64 `json:"view"`
	Epoch uint32 `json:"epoch"`
	// LastSequence is the last executed block. MissingCount blocks before it are absent or damaged.
	LastSequence uint64     `json:"last_sequence"`
	MissingCount uint64     `json:"missing_blocks"`
	Segments     []Segment  `json:"segments"`
	Violations   Violations `json:"violations"`
}

// DigestLog reads a whole log and checks its hash chain, its NEW-VIEW and its commit certificates.
// A certificate covers every ancestor, so only one per segment is verified.
func DigestLog(ctx context.Context, epochs *protocol.Epochs, replica int, log Log) (*LogDigest, error) {
	digest := &LogDigest{Replica: replica}
	previous, needsCertificate := &protocol.Block{}, false
	for sequence := uint64(1); sequence <= log.GetLastSequence(); sequence++ {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		entry, err := log.ReadEntry(sequence)
		if err != nil {
			return nil, err
		}
		if entry == nil {
			continue
		}
		followsPrevious := digest.LastSequence == sequence-1
		if block := entry.Block; uint64(block.Sequence) != sequence || block.View < previous.View || followsPrevious && block.Parent != previous.Hash {
			digest.Violations.Add(BrokenChain, "replica %d: the block stored at sequence %d does not extend the one before it", replica, sequence)
		}
		if !followsPrevious || (sequence-1)%segmentLength == 0 || sequence+tailLength > log.GetLastSequence() {
			digest.Segments = append(digest.Segments, Segment{First: sequence})
			needsCertificate = true
		}
		segment := &digest.Segments[len(digest.Segments)-1]
		segment.Last = sequence
		segment.addHashes(hashEntry(sequence, entry))
		if needsCertificate && entry.Certificate != nil {
			needsCertificate = false
			if committee := epochs.GetCommittee(entry.Block.Epoch); committee == nil || !hasCommitQuorum(committee, entry.Block, entry.Certificate) {
				digest.Violations.Add(Uncertified, "replica %d: the certificate of block %d lacks a quorum of COMMIT votes", replica, sequence)
			}
		}
		digest.MissingCount += sequence - 1 - digest.LastSequence
		digest.LastSequence, previous = sequence, entry.Block
	}
	return digest, digest.checkNewView(epochs.Latest(), log)
}

func (d *LogDigest) checkNewView(committee *protocol.Committee, log Log) error {
	newView, err := log.ReadNewView()
	if err != nil || newView == nil {
		return err
	}
	if hasNewViewQuorum(committee, newView) {
		d.Epoch, d.View = uint32(committee.Epoch), uint64(newView.View)
	} else {
		d.Violations.Add(Uncertified, "replica %d: the NEW-VIEW of view %d lacks its leader's or a quorum's signatures", d.Replica, newView.View)
	}
	return nil
}
