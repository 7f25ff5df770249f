package statesync

import (
	"maps"
	"slices"
	"sync/atomic"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/execution"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// chunkSource appends one verified chunk to buffer. It is safe for concurrent use.
type chunkSource func(buffer []byte) ([]byte, error)

func newDataSource(data []byte) chunkSource {
	return func(buffer []byte) ([]byte, error) { return append(buffer, data...), nil }
}

// chunkSources implements execution.ChunkReader.
type chunkSources map[protocol.Hash]chunkSource

func (s chunkSources) AppendChunk(buffer []byte, hash protocol.Hash) ([]byte, error) {
	return s[hash](buffer)
}

// chunkVersion is a tracked chunk as it was after one block. The zero value is no version.
type chunkVersion struct {
	position position
	source   chunkSource
	isOwn    bool
}

// chunkSet is the verified data that a transfer builds on.
type chunkSet struct {
	// base is the replica's own state, or nil if the application could not capture it.
	base *snapshot
	// capture holds the chunks of base. While it is nil, they are read from the store.
	capture         atomic.Pointer[execution.Capture]
	isReplacingBase bool
	// own holds the chunks of base, and added those that were fetched or read from the store.
	own, added chunkSources
	// versions holds the latest known version of each tracked chunk, by its rank among the tracked ones.
	versions     map[int]chunkVersion
	fetchedBytes uint64
	// jobs holds the running jobs of every target, and some finished ones.
	jobs       []*chunkJob
	isReleased bool
}

func newChunkSet(store *storage.Snapshots, base *snapshot) *chunkSet {
	s := &chunkSet{base: base, own: chunkSources{}, added: chunkSources{}, versions: map[int]chunkVersion{}}
	if base == nil {
		return s
	}
	s.capture.Store(base.capture)
	for index, ref := range base.manifest.Chunks {
		s.own[ref.Hash] = func(buffer []byte) ([]byte, error) {
			if capture := s.capture.Load(); capture != nil {
				return capture.AppendChunk(buffer, index)
			}
			return storage.ChecksumReader{Snapshots: store}.AppendChunk(buffer, ref.Hash)
		}
		if ref.IsTracked {
			s.versions[len(s.versions)] = chunkVersion{position: getPosition(base.checkpoint), source: s.own[ref.Hash], isOwn: true}
		}
	}
	return s
}

func (s *chunkSet) release(capturer *capturer) {
	s.isReleased = true
	if capture := s.capture.Load(); capture != nil {
		capturer.releaseCapture(capture)
	}
}

func (s *chunkSet) isBaseStored() bool { return s.base != nil && s.capture.Load() == nil }

func (s *chunkSet) hasChunk(hash protocol.Hash) bool {
	return s.own[hash] != nil || s.added[hash] != nil
}

// selectManifest frees the chunks that are of no use for manifest, adds those that the store has, and calls done.
func (s *chunkSet) selectManifest(config Config, manifest *protocol.Manifest, done func()) {
	previous, stored, store := s.added, chunkSources{}, config.Store.Snapshots()
	s.added = chunkSources{}
	var missing []protocol.Hash
	for _, ref := range manifest.Chunks {
		if source := previous[ref.Hash]; source != nil {
			s.added[ref.Hash] = source
		} else if s.own[ref.Hash] == nil && store.IsChunkListed(ref.Hash) {
			missing = append(missing, ref.Hash)
		}
	}
	config.Runtime.Submit(environment.QueueVerify, func() {
		for _, hash := range missing {
			if data, err := store.ReadChunk(hash); err == nil {
				stored[hash] = newDataSource(data)
			}
		}
	}, func() {
		maps.Copy(s.added, stored)
		done()
	})
}

// addChunk keeps a fetched chunk of the state at target, for which encodedSize bytes were received.
func (s *chunkSet) addChunk(chunk missingChunk, target position, source chunkSource, encodedSize int) {
	s.added[chunk.ref.Hash], s.fetchedBytes = source, s.fetchedBytes+uint64(encodedSize)
	if chunk.ref.IsTracked && s.versions[chunk.rank].position.sequence <= target.sequence {
		s.versions[chunk.rank] = chunkVersion{position: target, source: source}
	}
}

func (s *chunkSet) addJob(job *chunkJob) {
	s.jobs = append(slices.DeleteFunc(s.jobs, func(j *chunkJob) bool { return !j.IsRunning() }), job)
}

// listAwaitedHashes returns, by manifest index, the hashes of the chunks that running jobs lack.
func (s *chunkSet) listAwaitedHashes() map[int]protocol.Hash {
	hashes := map[int]protocol.Hash{}
	for _, job := range s.jobs {
		if job.IsRunning() {
			for _, chunk := range job.chunks[job.heldCount:] {
				hashes[chunk.index] = chunk.ref.Hash
			}
		}
	}
	return hashes
}

// newReader returns the chunks that are held now.
func (s *chunkSet) newReader() chunkSources {
	reader := maps.Clone(s.own)
	maps.Copy(reader, s.added)
	return reader
}
