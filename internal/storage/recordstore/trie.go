package recordstore

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"

	"mirova.example/viewsync/internal/storage/pagefile"
)

const (
	levelBits  = 4
	childCount = 1 << levelBits
	maxDepth   = 6
	// runSizeRatio is the least ratio between the sizes of two consecutive runs of a node.
	runSizeRatio = 2
	// Down to maxCachedFilterDepth, merges leave the second filters in the page cache. They take at most 134 MB.
	maxCachedFilterDepth = 1
)

// node covers the hashes whose first levelBits*depth bits are prefix.
type node struct {
	depth  uint8
	prefix uint64
}

var root node

func getNode(hash uint64, depth uint8) node { return node{depth, hash >> (64 - levelBits*depth)} }

// trie holds the runs of each node, oldest first. Without Options.IsReadRarely, a node below the root has one run,
// or two while the first is being moved to its children. It is immutable.
type trie map[node][]*run

func newTrie(runs []*run) trie {
	t := make(trie, len(runs))
	for _, r := range runs {
		t[r.node] = append(t[r.node], r)
	}
	return t
}

// hasInnerNodes reports whether any run is below the root.
func (t trie) hasInnerNodes() bool { return len(t) > min(len(t[root]), 1) }

func countEntries(runs []*run) (entryCount uint64) {
	for _, r := range runs {
		entryCount += r.entryCount
	}
	return entryCount
}

// replacement is a merge in progress. Its outputs replace its inputs in one manifest.
type replacement struct {
	store           *Store
	inputs, outputs []*run
	// fileSize is that of the file that the outputs share.
	fileSize int64
	// descriptions holds the files that are new or have grown, by name.
	descriptions map[string]pagefile.Description
}

// reserveRuns adds runs of source to the inputs, from the newest one for as long as isSelected holds.
// It skips the inputs of other merges.
func (r *replacement) reserveRuns(source node, isSelected func(*run) bool) (reserved []*run) {
	r.store.manifestMutex.Lock()
	defer r.store.manifestMutex.Unlock()
	for _, candidate := range slices.Backward(r.store.trie[source]) {
		if candidate.isMerging {
			continue
		}
		if !isSelected(candidate) {
			break
		}
		candidate.isMerging, reserved = true, append(reserved, candidate)
	}
	r.inputs = append(r.inputs, reserved...)
	return reserved
}

func selectAll(*run) bool { return true }

// selectSimilarRuns returns a selector for reserveRuns of the runs that addedCount new entries are merged with.
func (s *Store) selectSimilarRuns(addedCount uint64) func(*run) bool {
	mergedCount := addedCount
	return func(older *run) bool {
		isSimilar := older.entryCount < runSizeRatio*mergedCount
		mergedCount += older.entryCount
		return isSimilar && mergedCount < s.options.MaxNodeEntries
	}
}

// selectNewestRuns returns a selector for reserveRuns of runCount runs.
func selectNewestRuns(runCount int) func(*run) bool {
	return func(*run) bool {
		runCount--
		return runCount >= 0
	}
}

// addOutput adds a run for about expectedCount entries. It must precede every call of mergeInto.
func (r *replacement) addOutput(target node, expectedCount uint64) *run {
	output := &run{id: rand.Uint64(), node: target, bucketCount: expectedCount/getMeanBucketEntries(target.depth) + 1, headerOffset: r.fileSize}
	output.hasSecondFilters = target != root
	r.outputs, r.fileSize = append(r.outputs, output), r.fileSize+output.getFiltersSize()
	output.fileID = r.outputs[0].id
	output.setFile(r.store.addFile(output.getFileName()))
	return output
}

// finishFile describes a file that grows no more.
func finishFile(file *pagefile.File) (pagefile.Description, error) {
	revision := file.Describe()
	return revision.Description, file.SaveRevision(revision, true)
}

// finishOutputs describes and opens the file of the outputs, and makes its name durable.
func (r *replacement) finishOutputs() (err error) {
	file := r.outputs[0].file
	for _, output := range r.outputs {
		if output.isEvictable() && output.node.depth > maxCachedFilterDepth {
			evictFileRange(file, output.headerOffset+output.getHeadersSize(), output.headerOffset+output.getFiltersSize())
		}
	}
	r.descriptions[file.GetName()], err = finishFile(file)
	return cmp.Or(err, r.store.openRuns(r.outputs), r.store.options.FileSystem.SyncDirectory(runDirectoryName))
}

// mergeInto writes output from runs and from the entries of its node in added.
func (r *replacement) mergeInto(ctx context.Context, output *run, runs []*run, added []*cursor, cutoff Partition) error {
	output.entryOffset = r.fileSize
	err := readRuns(runs, func(cursors []*cursor) error {
		return (&merger{replacement: r, output: output, cursors: slices.Concat(added, cursors), cutoff: cutoff}).writeRun(ctx)
	})
	r.fileSize = output.getEntryOffset(output.entryCount)
	return err
}

// replaceRuns makes the outputs of merge durable in place of its inputs, together with next unless
// that is nil. After an error the inputs stay in use.
func (s *Store) replaceRuns(next *content, merge func(*replacement) error) error {
	r := &replacement{store: s, descriptions: map[string]pagefile.Description{}}
	err := merge(r)
	if err == nil && len(r.outputs) > 0 {
		err = r.finishOutputs()
	}
	s.manifestMutex.Lock()
	previous := s.manifest
	if err == nil {
		err = s.failures.keepIfPermanent(s.installManifest(next, r))
	}
	for _, input := range r.inputs {
		input.isMerging = false
	}
	obsolete := selectDistinctFiles(slices.Concat(r.inputs, r.outputs), s.manifest.runs)
	s.manifestMutex.Unlock()

	_ = closeRuns(obsolete) // They are only read.
	if errors.Is(err, ErrUnusable) {
		return err // The manifest on the disk may name the outputs. Open deletes the files that it does not name.
	}
	for _, replaced := range obsolete {
		s.removeFile(replaced.file.GetName())
	}
	if err == nil && next != nil && next.cutoff != previous.cutoff {
		s.removeDroppedSegments(next.cutoff)
	}
	return err
}

// removeDroppedSegments deletes the segments of the partitions before cutoff, which must be durable.
func (s *Store) removeDroppedSegments(cutoff Partition) {
	s.memoryMutex.RLock()
	names := slices.Collect(maps.Keys(s.files))
	s.memoryMutex.RUnlock()
	for _, name := range names {
		if isDroppedSegment(name, cutoff) {
			s.removeFile(name)
		}
	}
}

func (s *Store) installManifest(next *content, r *replacement) error {
	updated := s.manifest
	if next != nil {
		updated.content = *next
	}
	kept := slices.DeleteFunc(slices.Clone(updated.runs), func(existing *run) bool { return slices.Contains(r.inputs, existing) })
	updated.runs = slices.Concat(kept, r.outputs)
	updated.descriptions = maps.Clone(updated.descriptions)
	maps.Copy(updated.descriptions, r.descriptions)
	for _, replaced := range selectDistinctFiles(r.inputs, updated.runs) {
		delete(updated.descriptions, replaced.file.GetName())
	}
	if updated.cutoff != s.manifest.cutoff {
		maps.DeleteFunc(updated.descriptions, func(name string, _ pagefile.Description) bool { return isDroppedSegment(name, updated.cutoff) })
	}
	signer := s.getSigner()
	if err := writeManifest(&s.options, &updated, signer); err != nil {
		return err
	}
	s.signer = signer
	updatedTrie := newTrie(updated.runs)
	s.trieMutex.Lock()
	defer s.trieMutex.Unlock()
	s.manifest, s.trie = updated, updatedTrie
	return nil
}

// findFullNode returns the full node that is nearest to the root among those that isEligible accepts,
// and the durable cutoff.
func (s *Store) findFullNode(isEligible func(node) bool) (full node, cutoff Partition, exists bool) {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	full.depth = maxDepth
	for candidate, runs := range s.trie {
		if candidate.depth < full.depth && isEligible(candidate) && countEntries(runs) >= s.options.MaxNodeEntries {
			full = candidate
		}
	}
	return full, s.manifest.cutoff, full.depth < maxDepth
}

// compactNodes moves the entries of each eligible full node to its children.
func (s *Store) compactNodes(ctx context.Context, isEligible func(node) bool) error {
	for {
		parent, cutoff, exists := s.findFullNode(isEligible)
		if !exists {
			return nil
		}
		err := s.replaceRuns(nil, func(r *replacement) error { return r.moveToChildren(ctx, parent, cutoff) })
		if errors.Is(err, errNodeBusy) {
			return nil
		}
		if err != nil {
			return err
		}
	}
}

var errNodeBusy = errors.New("the node's runs are inputs of another merge")

func (r *replacement) moveToChildren(ctx context.Context, parent node, cutoff Partition) error {
	runs := r.reserveRuns(parent, selectAll)
	if countEntries(runs) < r.store.options.MaxNodeEntries/2 {
		return errNodeBusy
	}
	addedCount := countEntries(runs) / childCount
	var childRuns [childCount][]*run
	for index := range uint64(childCount) {
		child := node{parent.depth + 1, parent.prefix<<levelBits | index}
		switch {
		case !r.store.options.IsReadRarely:
			childRuns[index] = r.reserveRuns(child, selectAll)
		case index == 0:
			childRuns[index] = r.reserveRuns(child, r.store.selectSimilarRuns(addedCount))
		default:
			// Siblings share their files, and a file stays until all its runs are replaced.
			childRuns[index] = r.reserveRuns(child, selectNewestRuns(len(childRuns[0])))
		}
		r.addOutput(child, countEntries(childRuns[index])+addedCount)
	}
	return readRuns(runs, func(cursors []*cursor) error {
		for index, output := range r.outputs {
			if err := r.mergeInto(ctx, output, childRuns[index], cursors, cutoff); err != nil {
				return err
			}
		}
		return nil
	})
}
