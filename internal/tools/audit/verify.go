// Package audit verifies a replica's history and snapshots offline.
package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/core/commit"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
)

// Replica is the stored state of one replica.
type Replica struct {
	// Committee is that of genesis.
	Committee *protocol.Committee
	// EpochProofs are verified and known from outside Store and Archive, whose history must agree with them.
	EpochProofs []*protocol.EpochProof
	Self        protocol.MemberID
	Store       storage.FileSystem
	Archive     archive.ObjectStore
	// OfflineThrough is the sequence through which the operator keeps archive files elsewhere.
	OfflineThrough protocol.Sequence
	// SkipsArchivedGaps is set if the replica does not backfill what Archive holds.
	SkipsArchivedGaps bool
	// OnProgress, if it is not nil, is called after each block.
	OnProgress func(sequence, last protocol.Sequence)
	// OnEpochs, if it is not nil, gets the known epochs before OnExecuted gets a block of the latest.
	OnEpochs func(*protocol.Epochs)
	// OnParticipants, if it is not nil, gets the participants before OnExecuted gets a block.
	OnParticipants func(*protocol.Participants)
	// OnExecuted, if it is not nil, is called after an audit has executed a block. For a block up to the snapshot from
	// which execution starts, it gets the stored results, and the application has that snapshot's state. An error ends the audit.
	OnExecuted func(*protocol.FullBlock, protocol.BlockResults) error

	allowsMissingResults bool
	allowsGaps           bool
}

func (r *Replica) getKnownEpochs() *protocol.Epochs {
	return protocol.NewEpochs(r.Committee).Append(r.EpochProofs...)
}

func (r *Replica) reportProgress(visited *entry, last protocol.Sequence) {
	if r.OnProgress != nil {
		r.OnProgress(visited.block.Block.Sequence, last)
	}
}

func (v *verification) reportResults(block *protocol.FullBlock, results protocol.BlockResults) error {
	r := v.replica
	if r.OnExecuted == nil {
		return nil
	}
	if r.OnParticipants != nil {
		r.OnParticipants(v.machine.Executor().GetParticipants())
	}
	return r.OnExecuted(block, results)
}

// Report says what an audit covered.
type Report struct {
	// FirstSequence is above 1 if earlier blocks were pruned and their archive files are elsewhere.
	FirstSequence protocol.Sequence `json:"first_sequence"`
	LastSequence  protocol.Sequence `json:"last_sequence"`
	// LastSkipped is the last block that OnExecuted did not get, or 0.
	LastSkipped protocol.Sequence `json:"-"`
	// Committee and Participants are those after LastSequence, if the state was rebuilt.
	Committee    *protocol.Committee    `json:"-"`
	Participants *protocol.Participants `json:"-"`
	// BlockHash is that of the block at LastSequence.
	BlockHash        string `json:"block_hash"`
	CertificateCount uint64 `json:"certificates"`
	// DamagedCertificateCount counts unreadable certificates of blocks that a later certificate proves.
	DamagedCertificateCount uint64 `json:"damaged_certificates"`
	// ExecutedBlockCount counts the blocks up to LastSequence that were executed again.
	ExecutedBlockCount uint64 `json:"executed_blocks"`
	// InstructionCount counts the instructions from genesis through LastSequence, if the state was rebuilt.
	InstructionCount uint64 `json:"executed_instructions"`
	SnapshotCount    int    `json:"snapshots"`
	// RestoreResults counts the blocks whose results it stored, and those that still have none.
	RestoredResultCount uint64 `json:"restored_results,omitempty"`
	MissingResultCount  uint64 `json:"missing_results,omitempty"`
	// InvalidBatchCount counts the certified batches with a request that its client has not signed. The cluster has
	// executed them, so the audit continues. InvalidBatches describes the first maxListedBatchCount.
	InvalidBatchCount int      `json:"invalid_batch_count,omitempty"`
	InvalidBatches    []string `json:"invalid_batches,omitempty"`
}

const maxListedBatchCount = 100

// CheckClientSignatures returns an error if the audited blocks hold a request that its client has not signed.
func (r *Report) CheckClientSignatures() error {
	if r.InvalidBatchCount == 0 {
		return nil
	}
	return fmt.Errorf("blocks %d to %d have no other defect, but a request lacks its client's signature in %d of their batches:\n%s",
		r.FirstSequence, r.LastSequence, r.InvalidBatchCount, strings.Join(r.InvalidBatches, "\n"))
}

func (r *Report) recordInvalidBatches(descriptions []string) {
	r.InvalidBatchCount += len(descriptions)
	r.InvalidBatches = append(r.InvalidBatches, descriptions...)
	r.InvalidBatches = r.InvalidBatches[:min(r.InvalidBatchCount, maxListedBatchCount)]
}

// VerifyReplica audits a stopped replica and changes nothing. It checks every signature and both hash
// chains, executes the blocks on app and compares the results and snapshots. Pruned blocks come from
// the archive. If that does not reach back to genesis, execution starts at the oldest snapshot. An invalid
// client signature is no error here; see Report.CheckClientSignatures.
func (r *Replica) VerifyReplica(ctx context.Context, app application.Application) (*Report, error) {
	lock, err := r.Store.Lock()
	if errors.Is(err, storage.ErrLocked) {
		return nil, fmt.Errorf("%w; stop the replica first", err)
	}
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	store, recovery, err := storage.OpenReadOnly(r.Store, storage.Identity{ClusterID: r.Committee.ClusterID, Replica: r.Self})
	if err != nil {
		return nil, err
	}
	report, err := r.verifyStore(ctx, app, store, recovery)
	if !errors.Is(err, storage.ErrPruned) && (errors.Is(err, storage.ErrNotFound) || errors.Is(err, errUncertified)) {
		err = fmt.Errorf("%w; run the replica until it has caught up and history_complete is true", err)
	}
	return report, err
}

// VerifyAfterGaps is like VerifyReplica, but starts after the last gap that a snapshot covers, and ignores the damage of
// a snapshot that it can do without.
func (r *Replica) VerifyAfterGaps(ctx context.Context, app application.Application) (*Report, error) {
	partial := *r
	partial.allowsGaps, partial.SkipsArchivedGaps = true, true
	return partial.VerifyReplica(ctx, app)
}

func (r *Replica) verifyStore(ctx context.Context, app application.Application, store *storage.Store, recovery *storage.Recovery) (*Report, error) {
	// A backfill after a transfer stores blocks above the last commit.
	last, manifests := max(recovery.LastCommitted, store.ListBlockRanges().Max()), store.Snapshots().ListManifests()
	if len(manifests) > 0 {
		last = max(last, manifests[0].Block.Sequence)
	}
	// Without the manifest of a later block, an export would end early.
	var firstRequiredManifest protocol.Sequence
	if r.allowsGaps {
		firstRequiredManifest = last + 1
	}
	if damage := slices.Concat(recovery.Damage, store.Snapshots().ListDamage(firstRequiredManifest)); len(damage) > 0 {
		return nil, fmt.Errorf("%w: %s", storage.ErrDamaged, damage[0])
	}
	if !recovery.Intact && recovery.LastCommitted == 0 {
		return nil, fmt.Errorf("log is empty or lost: %w", storage.ErrNotFound)
	}
	chain, err := r.newChainReader(ctx, store)
	if err != nil {
		return nil, err
	}
	chain.allowsMissingResults = r.allowsMissingResults
	if r.SkipsArchivedGaps {
		chain.archivedGaps = store.ListGaps(chain.archived.Ranges.Max()).Intersect(chain.archived.Ranges)
	}
	audit := &verification{replica: r, machine: commit.NewMachine(r.Committee, app), snapshots: store.Snapshots(), manifests: manifests}
	first, err := r.findFirstSequence(store, chain.archived.Ranges)
	if err != nil {
		return nil, err
	}
	report, err := audit.verifyRange(ctx, chain, first, last)
	if err == nil && audit.machine.Block() == nil {
		return nil, fmt.Errorf("the state is unknown: block %d is in no archive file, and no snapshot follows it; restore the archive files", first-1)
	}
	return report, err
}

// findFirstSequence returns the sequence after the pruned blocks that are not in archived. Files go offline oldest
// first, so an absent file after a present one is lost unless OfflineThrough covers it. allowsGaps skips lost blocks too.
func (r *Replica) findFirstSequence(store *storage.Store, archived storage.Ranges) (protocol.Sequence, error) {
	absent := store.ListPrunedRanges().Subtract(archived)
	if manifests := store.Snapshots().ListManifests(); r.allowsGaps && len(manifests) > 0 {
		// The newest blocks may lack results because of a crash, which is no gap.
		unexecuted := store.ListBlockRanges().Subtract(storage.NewRange(1, store.ListStoredRanges().Max()))
		gaps := store.ListGaps(manifests[0].Block.Sequence).Subtract(unexecuted).Subtract(archived)
		return absent.Union(gaps).Max() + 1, nil
	}
	undeclared := storage.NewRange(r.OfflineThrough+1, absent.Max())
	for first, last := range absent.Intersect(undeclared).All() {
		if len(archived) > 0 && archived.Min() < first {
			return 0, fmt.Errorf("pruned blocks %d to %d are in no archive file, although earlier ones are; restore their files", first, last)
		}
	}
	for first, last := range store.ListGaps(absent.Max()).Subtract(archived).Intersect(undeclared).All() {
		return 0, fmt.Errorf("blocks %d to %d: %w", first, last, storage.ErrNotFound)
	}
	return absent.Max() + 1, nil
}

// VerifyArchive audits the archive alone, like VerifyReplica, up to its last certified block. It executes
// the blocks only if the archive starts at genesis. It starts after the last gap that OfflineThrough covers.
func (r *Replica) VerifyArchive(ctx context.Context, app application.Application) (*Report, error) {
	chain, err := r.newChainReader(ctx, nil)
	if err != nil {
		return nil, err
	}
	ranges := chain.archived.Ranges
	if len(ranges) == 0 {
		return nil, errors.New("the archive directory has no archive file")
	}
	offline := storage.NewRange(1, min(r.OfflineThrough, ranges.Max())).Subtract(ranges)
	first := max(ranges.Min(), offline.Max()+1)
	for last := ranges.Max(); last >= first; last-- {
		loaded, err := chain.loadEntry(ctx, last)
		if err != nil {
			return nil, err
		}
		if chain.isCertified(loaded) {
			audit := &verification{replica: r, machine: commit.NewMachine(r.Committee, app)}
			return audit.verifyRange(ctx, chain, first, last)
		}
	}
	return nil, fmt.Errorf("blocks %d to %d have %w", first, ranges.Max(), errUncertified)
}

var errUncertified = errors.New("no commit certificate")

// verification is the state of one audit.
type verification struct {
	replica   *Replica
	chain     *chainReader
	machine   *commit.Machine
	snapshots *storage.Snapshots
	// manifests holds the snapshots that are not verified yet, newest first.
	manifests []*protocol.Manifest
	// restored is the snapshot from which execution starts, or nil.
	restored      *protocol.Manifest
	lastCertified protocol.Sequence
	report        Report
}

func (v *verification) verifyRange(ctx context.Context, chain *chainReader, first, last protocol.Sequence) (*Report, error) {
	v.report = Report{FirstSequence: first, LastSequence: last, LastSkipped: first - 1, BlockHash: protocol.Hash{}.String()}
	v.chain, v.lastCertified = chain, first-1
	if first == 1 {
		if err := v.machine.LoadGenesis(); err != nil {
			return nil, err
		}
		if err := v.verifySnapshotsAt(newGenesisEntry()); err != nil {
			return nil, err
		}
	} else if err := v.restoreOldestSnapshot(first); err != nil {
		return nil, fmt.Errorf("snapshot at sequence %d: %w", v.restored.Block.Sequence, err)
	}
	if err := chain.readRange(ctx, first, last, v.verifyEntry); err != nil {
		return nil, err
	}
	if v.lastCertified < last {
		return nil, fmt.Errorf("blocks %d to %d have %w", v.lastCertified+1, last, errUncertified)
	}
	if chain.previous != nil {
		v.report.BlockHash = chain.previous.block.Block.Hash.String()
	}
	v.report.InstructionCount = v.machine.Executor().InstructionCount()
	v.report.Committee = v.machine.Executor().GetCommittee()
	v.report.Participants = v.machine.Executor().GetParticipants()
	return &v.report, nil
}

// restoreOldestSnapshot loads the oldest snapshot that needs no block before first, if there is one. With allowsGaps, it
// discards a damaged one that has a successor.
func (v *verification) restoreOldestSnapshot(first protocol.Sequence) error {
	for index, manifest := range slices.Backward(v.manifests) {
		isUsable := manifest.Block.Sequence >= first-1 && (!v.replica.allowsGaps || index == 0 || v.checkChunks(manifest) == nil)
		if isUsable {
			v.restored = manifest
			v.manifests = v.manifests[:index+1]
			break
		}
	}
	if v.restored == nil {
		return nil
	}
	if err := v.machine.Restore(v.restored, v.snapshots); err != nil || v.restored.Block.Sequence >= first {
		return err
	}
	// After a state transfer, only the manifest holds the header of the snapshot's block.
	base := &entry{block: &protocol.FullBlock{Block: v.restored.Block}, resultChain: v.machine.GetState().ResultChain}
	if err := v.chain.linkEntry(base); err != nil {
		return err
	}
	return v.verifySnapshotsAt(base)
}

func (v *verification) verifyEntry(next *entry) error {
	sequence := next.block.Block.Sequence
	if v.chain.isCertified(next) {
		v.lastCertified = sequence
	}
	v.report.recordInvalidBatches(next.invalidBatches)
	if next.certificate != nil {
		v.report.CertificateCount++
	} else if errors.Is(next.certificateErr, storage.ErrDamaged) {
		v.report.DamagedCertificateCount++
	}
	if err := v.executeEntry(next); err != nil {
		return err
	}
	v.replica.reportProgress(next, v.report.LastSequence)
	return v.verifySnapshotsAt(next)
}

func (v *verification) verifySnapshotsAt(at *entry) error {
	sequence := at.block.Block.Sequence
	for len(v.manifests) > 0 && v.manifests[len(v.manifests)-1].Block.Sequence <= sequence {
		manifest := v.manifests[len(v.manifests)-1]
		v.manifests = v.manifests[:len(v.manifests)-1]
		if manifest.Block.Sequence < sequence {
			continue // It precedes the audited range.
		}
		if err := v.verifySnapshot(manifest, at); err != nil {
			return fmt.Errorf("snapshot at sequence %d: %w", sequence, err)
		}
		v.report.SnapshotCount++
	}
	return nil
}

func (v *verification) executeEntry(next *entry) error {
	if sequence, applied := next.block.Block.Sequence, v.machine.Block(); applied == nil || sequence <= applied.Sequence {
		if applied != nil && next.resultsErr == nil {
			return v.reportResults(next.block, next.results) // The result chain links them to the snapshot.
		}
		v.report.LastSkipped = sequence
		return nil
	}
	results, _, err := v.machine.ApplyBlock(next.block)
	if err != nil {
		return err
	}
	if next.resultsErr == nil && (results.PreviousChain != next.results.PreviousChain || !bytes.Equal(results.Data, next.results.Data)) {
		return fmt.Errorf("executing block %d gives other results than the stored ones", next.block.Block.Sequence)
	}
	v.report.ExecutedBlockCount++
	return v.reportResults(next.block, results)
}

// verifySnapshot compares a snapshot with the executed state or, if execution starts from it, with the stored results.
func (v *verification) verifySnapshot(manifest *protocol.Manifest, at *entry) error {
	if manifest.Block.Hash != at.block.Block.Hash {
		return fmt.Errorf("block hash is %s, expected %s", manifest.Block.Hash, at.block.Block.Hash)
	}
	if manifest == v.restored {
		if at.resultsErr == nil && v.machine.GetState().ResultChain != at.resultChain {
			return fmt.Errorf("result chain is %s, expected %s", v.machine.GetState().ResultChain, at.resultChain)
		}
		return nil
	}
	chunks, err := v.machine.Executor().Capture().Save(nil)
	if err != nil {
		return err
	}
	if !slices.Equal(manifest.Chunks, chunks) || !slices.Equal(manifest.Lanes, v.machine.NewManifest().Lanes) {
		return errors.New("state differs from the one that executing the blocks gives")
	}
	if v.replica.allowsGaps {
		return nil
	}
	return v.checkChunks(manifest)
}

func (v *verification) checkChunks(manifest *protocol.Manifest) error {
	for _, chunk := range manifest.Chunks {
		if _, err := v.snapshots.ReadChunk(chunk.Hash); err != nil {
			return err
		}
	}
	return nil
}
