package reconcile

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/signedfile"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/payment"
)

const (
	returnPageTimeout  = 20 * time.Second
	returnPollInterval = 20 * time.Millisecond
	returnSaveInterval = 10 * time.Second
)

var errNoBlockRead = errors.New("it has read no block yet")

// Version2Returns holds the IDs of the dated returns that a member signed in the form of protocol version 2. That version gave
// a return without a date the one of its original, so the outbox drops IDs that must never expire. They are read from
// history when a call first needs them, and kept in a signed file. It is safe for concurrent use.
type Version2Returns struct {
	client *client.Client
	member protocol.MemberID
	file   signedfile.File
	// isDeclared means that idHashes is the operator's list, and that no history is read.
	isDeclared bool
	// isInherited means that member is a former one, whose keys the ledger does not describe to this gateway.
	isInherited bool
	logger      *slog.Logger
	// savedCursor and savedKey are those of file. Only Run uses them.
	savedCursor protocol.Sequence
	savedKey    ed25519.PrivateKey
	// targets passes the last block to read to Run.
	targets chan protocol.Sequence
	// added passes each new value of inherited to Run. Its capacity suffices for all members with a replica.
	added chan *Version2Returns

	mutex sync.Mutex
	// idHashes is complete up to block cursor.
	idHashes map[[16]byte]bool
	cursor   protocol.Sequence
	// delay is what Run is waiting for.
	delay error
	// inherited holds the results of GetInherited.
	inherited map[protocol.MemberID]*Version2Returns
}

// NewVersion2Returns returns the set for the member of connection. It is complete if declaredIDs, the setting
// gateway.version_2_return_ids, is not nil. Otherwise it is empty, and grows only while Run is running.
func NewVersion2Returns(connection *client.Client, identity outgoingindex.Identity, directory string, declaredIDs *[]string, logger *slog.Logger) *Version2Returns {
	v := &Version2Returns{
		client: connection, member: identity.Member, isDeclared: declaredIDs != nil, logger: logger,
		file:     signedfile.File{Path: filepath.Join(directory, returnsFileName), Context: "viewsync version 2 returns " + string(identity.Cluster[:])},
		targets:  make(chan protocol.Sequence, 1),
		idHashes: map[[16]byte]bool{}, delay: errNoBlockRead,
		added: make(chan *Version2Returns, protocol.MaxReplicas), inherited: map[protocol.MemberID]*Version2Returns{},
	}
	if v.isDeclared {
		for _, paymentID := range *declaredIDs {
			v.idHashes[hashCleanPaymentID(paymentID)] = true
		}
	}
	return v
}

func hashPaymentID(paymentID []byte) [16]byte {
	digest := sha256.Sum256(paymentID)
	return [16]byte(digest[:])
}

func hashCleanPaymentID(paymentID string) [16]byte {
	return hashPaymentID([]byte(payment.CleanPaymentID(paymentID)))
}

// FindVersion2Blocks bounds the blocks of versions 2 and 3 up to block end, since a gateway of version 2 may sign under
// either. From version 4 the ledger keeps its returns for ever. There is none unless after is less than last.
func FindVersion2Blocks(epochs *protocol.Epochs, end protocol.Sequence) (after, last protocol.Sequence) {
	for epoch := range epochs.Latest().Epoch + 1 {
		switch committee := epochs.GetCommittee(epoch); {
		case committee.Version >= protocol.Version4:
			return after, min(end, committee.Base.Sequence)
		case committee.Version == protocol.Version1 && epoch < epochs.Latest().Epoch:
			after = epochs.GetCommittee(epoch + 1).Base.Sequence
		}
	}
	return after, end
}

// IsCovered reports whether HasID covers the blocks up to end.
func (v *Version2Returns) IsCovered(end protocol.Sequence) bool {
	after, last := FindVersion2Blocks(v.client.GetEpochs(), end)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.isDeclared || max(v.cursor, after) >= last
}

// WaitUntilCovered makes Run read the blocks up to end, and waits for that. Run continues after ctx has ended.
func (v *Version2Returns) WaitUntilCovered(ctx context.Context, end protocol.Sequence) error {
	for !v.IsCovered(end) {
		select {
		case v.targets <- end:
		default:
		}
		if wait.Sleep(ctx, returnPollInterval) != nil {
			return v.describeDelay()
		}
	}
	return nil
}

func (v *Version2Returns) describeDelay() error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return fmt.Errorf("give each new return a date or the position of its original, or retry once the gateway has read the member's "+
		"returns of protocol version 2: %w; an export and the setting gateway.version_2_return_ids can replace that", v.delay)
}

// HasID reports whether a return that has been read has paymentID, in any spelling.
func (v *Version2Returns) HasID(paymentID string) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.idHashes[hashPaymentID([]byte(paymentID))] || v.idHashes[hashCleanPaymentID(paymentID)]
}

func (v *Version2Returns) updateState(update func()) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	update()
}

// Run reads the blocks that calls wait for, until ctx ends.
func (v *Version2Returns) Run(ctx context.Context) {
	if v.isDeclared {
		return
	}
	v.loadFile(v.client.GetPrivateKey())
	saveChanges := func() {
		if err := v.saveFile(v.client.GetPrivateKey()); err != nil {
			v.logger.Warn("gateway cannot save the IDs of its returns of protocol version 2", "error", err)
		}
	}
	defer saveChanges()
	var inheritedRuns sync.WaitGroup
	defer inheritedRuns.Wait()
	for saveTicks := time.Tick(returnSaveInterval); ; {
		select {
		case <-saveTicks:
			saveChanges()
		case added := <-v.added:
			inheritedRuns.Go(func() { added.Run(ctx) })
		case target := <-v.targets:
			if v.readHistory(ctx, target) != nil {
				return
			}
			v.updateState(func() { v.cursor = max(v.cursor, target) })
		case <-ctx.Done():
			return
		}
	}
}

// readHistory reads the blocks up to target. It fails only if ctx ends.
func (v *Version2Returns) readHistory(ctx context.Context, target protocol.Sequence) error {
	epochs := v.client.GetEpochs()
	after, last := FindVersion2Blocks(epochs, target)
	if v.isInherited {
		return v.readBlocks(ctx, after, last)
	}
	for id, key := range epochs.Latest().ClientKeys {
		if key.Member != v.member {
			continue
		}
		if err := v.readKey(ctx, protocol.KeyID(id), max(after, v.cursor), last); err != nil {
			return err
		}
	}
	return nil
}

// retryStep repeats step until it succeeds. It fails only if ctx ends.
func (v *Version2Returns) retryStep(ctx context.Context, step func(context.Context) error) error {
	for {
		stepContext, cancel := context.WithTimeout(ctx, returnPageTimeout)
		err := step(stepContext)
		if cancel(); err == nil {
			return nil
		}
		v.updateState(func() { v.delay = err })
		if err := wait.Sleep(ctx, pageRetryDelay); err != nil {
			return err
		}
	}
}

func (v *Version2Returns) readKey(ctx context.Context, key protocol.KeyID, after, last protocol.Sequence) error {
	if last <= after {
		return nil
	}
	var summary payment.Result
	err := v.retryStep(ctx, func(ctx context.Context) error {
		reply, err := v.client.Submit(ctx, payment.AppendReadKey(nil, uint16(key)))
		if err == nil {
			summary, err = payment.DecodeResult(reply.Results[0])
		}
		return err
	})
	last = min(last, protocol.Sequence(summary.LastSequence))
	for reader := v.client.GetReader().NewKeyReader(key, last); err == nil && last > after; {
		v.updateState(func() {
			v.delay = fmt.Errorf("it is reading block %d, which one replica must hold in its log or archive", last)
		})
		err = v.retryStep(ctx, func(ctx context.Context) error {
			page, err := reader.ReadPage(ctx, after+1, last)
			if err != nil {
				return err
			}
			v.addEntries(page.Entries)
			last = page.Next
			return nil
		})
	}
	return err
}

// addEntries adds the returns among entries, which member has signed.
func (v *Version2Returns) addEntries(entries []query.Entry) {
	var instruction payment.Instruction
	for index := range entries {
		if result, isPayment := decodePayment(&entries[index], &instruction); isPayment && result.Partition != 0 && instruction.IsVersion2Return() {
			v.updateState(func() {
				v.idHashes[hashPaymentID(instruction.ID)] = true
				v.idHashes[hashCleanPaymentID(string(instruction.ID))] = true
			})
		}
	}
}
