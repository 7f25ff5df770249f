package client

import (
	"context"
	"io"
	"iter"
	"time"

	"mirova.example/viewsync/internal/protocol"
	history "mirova.example/viewsync/internal/query"
)

// Entry is an executed instruction at its position.
type Entry struct {
	Sequence uint64
	// Index counts the instructions that the block executed before this one.
	Index uint32
	// Time is that of the block. It is zero in protocol version 1.
	Time        time.Time
	Member      int
	Instruction []byte
	Result      []byte
}

func newEntry(entry *history.Entry) Entry {
	return Entry{uint64(entry.Sequence), entry.Index, entry.Time.ToTime(), int(entry.Member), entry.Instruction, entry.Result}
}

// ReadHistory iterates over the instructions that the blocks first to last executed, in order, from logs and
// archives. f+1 replicas back each entry. It waits for blocks that do not exist yet, so a last of
// math.MaxUint64 follows the cluster. It retries until ctx ends, and yields an error as its final value.
func (c *Client) ReadHistory(ctx context.Context, first, last uint64) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		for next := protocol.Sequence(max(first, 1)); next <= protocol.Sequence(last); {
			entries, following, err := c.reader.ReadEntries(ctx, next, protocol.Sequence(last))
			if err != nil {
				yield(Entry{}, err)
				return
			}
			for index := range entries {
				if !yield(newEntry(&entries[index]), nil) {
					return
				}
			}
			next = following
		}
	}
}

// ApplicationError is an application's refusal of a query.
type ApplicationError = history.ApplicationError

// QueryApplication returns the answer of application.Querier on which f+1 replicas agree. The query is not
// ordered, so the answer may miss the latest blocks, even one that this client has seen saved.
func (c *Client) QueryApplication(ctx context.Context, query []byte) ([]byte, error) {
	return c.reader.QueryAgreedAnswer(ctx, query)
}

// Receipt proves an Entry to anyone who has the cluster file. Store and send it as JSON.
type Receipt = history.Receipt

// GetReceipt collects the signatures of f+1 replicas of the current epoch on entry, however old that is.
// Replicas sign only what was executed, so the call fails when ctx ends if any field of entry is wrong.
func (c *Client) GetReceipt(ctx context.Context, entry Entry) (*Receipt, error) {
	signed := &history.Entry{
		Sequence: protocol.Sequence(entry.Sequence), Index: entry.Index, Member: protocol.MemberID(entry.Member),
		Instruction: entry.Instruction, Result: entry.Result,
	}
	if !entry.Time.IsZero() {
		signed.Time = protocol.Timestamp(entry.Time.UnixNano())
	}
	attestation, err := c.reader.CollectAttestations(ctx, signed)
	if err != nil {
		return nil, err
	}
	return history.NewReceipt(c.reader.GetEpochs().Latest().ClusterID, attestation), nil
}

// ReadReceipt decodes the JSON form of a Receipt without verifying it. It refuses unknown and repeated names,
// and more than 32 MiB, which a receipt exceeds after thousands of epochs. Prefer ReadClusterReceipt.
func ReadReceipt(input io.Reader) (*Receipt, error) { return readReceipt(input, nil) }

// ReadClusterReceipt is ReadReceipt, except that the epoch proofs of cluster do not count toward the size limit.
func ReadClusterReceipt(cluster *Cluster, input io.Reader) (*Receipt, error) {
	return readReceipt(input, cluster.ToProtocol())
}

func readReceipt(input io.Reader, genesis *protocol.Committee) (*Receipt, error) {
	receipt := &Receipt{}
	if err := history.DecodeReceipt(input, genesis, receipt); err != nil {
		return nil, err
	}
	return receipt, nil
}

// VerifiedEntry is what a valid receipt proves.
type VerifiedEntry struct {
	Entry
	// Epoch is that of the signers. If LatestEpoch, the latest that the verifier knows, is higher, the receipt is
	// valid for its epoch only: keys that have been retired since could have signed it. GetReceipt reissues it.
	Epoch, LatestEpoch int
}

// VerifyReceipt checks receipt offline, against the cluster's genesis file.
func VerifyReceipt(cluster *Cluster, receipt *Receipt) (VerifiedEntry, error) {
	return verifyReceipt(cluster.GetEpochs(), receipt)
}

// VerifyReceipt is like the function VerifyReceipt, but first learns the current epoch from the cluster.
func (c *Client) VerifyReceipt(ctx context.Context, receipt *Receipt) (VerifiedEntry, error) {
	known, err := c.reader.ReadEpochs(ctx)
	if err != nil {
		return VerifiedEntry{}, err
	}
	return verifyReceipt(known, receipt)
}

func verifyReceipt(known *protocol.Epochs, receipt *Receipt) (VerifiedEntry, error) {
	entry, epochs, err := receipt.Verify(known)
	if err != nil {
		return VerifiedEntry{}, err
	}
	return VerifiedEntry{newEntry(entry), int(receipt.Epoch), int(epochs.Latest().Epoch)}, nil
}
