package recordstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"

	"mirova.example/viewsync/internal/storage/pagefile"
)

// Open opens or creates the store in directory, which nothing else may use. It rebuilds an index that
// lacks files, and resumes that work if ctx ended it before. It reads a store of format 2 in full.
func Open(ctx context.Context, directory string, options Options) (*Store, error) {
	if err := prepareDirectory(directory, &options); err != nil {
		return nil, err
	}
	s, err := openStore(ctx, directory, options)
	if errors.Is(err, ErrIndexDamaged) {
		if err = DiscardIndex(directory, options); err == nil {
			return openStore(ctx, directory, options)
		}
	}
	return s, err
}

func openStore(ctx context.Context, directory string, options Options) (*Store, error) {
	s := &Store{
		directory: directory, options: options, pageFiles: pagefile.NewDirectory(options.FileSystem, options.Source),
		readSlots: make(chan struct{}, max(1, min(maxConcurrentReads, options.MaxOpenFiles/4))), syncRequests: make(chan struct{}),
		unsyncedSegments: map[string]*segmentWriter{}, active: &memoryTable{}, spareTable: &memoryTable{}, files: map[string]*pagefile.File{},
	}
	s.failures.cancelDownloads, s.pageFiles.ReadErrorTimeout = s.pageFiles.CancelDownloads, options.ReadErrorTimeout
	if err := s.loadManifest(ctx); err != nil {
		return nil, err
	}
	s.salt, s.content, s.trie = s.manifest.salt, s.manifest.content, newTrie(s.manifest.runs)
	for name, description := range s.manifest.descriptions {
		s.files[name] = s.pageFiles.NewFile(name, description)
	}
	for _, r := range s.manifest.runs {
		file := s.files[r.getFileName()]
		if file == nil || !r.fitsIn(file.GetInitialSize()) {
			return nil, fmt.Errorf("%w: the manifest does not describe all of %s", ErrIndexDamaged, r.getFileName())
		}
		r.setFile(file)
	}
	if err := s.removeUnlistedFiles(); err != nil {
		return nil, err
	}
	workerContext, stopWorkers := context.WithCancel(context.WithoutCancel(ctx))
	s.stopWorkers, s.loader = stopWorkers, newLoader(s)
	err := s.openRuns(s.manifest.runs)
	if err == nil {
		s.startWorkers(workerContext)
		err = s.indexLogs(ctx)
	}
	if err != nil {
		// The failure of a background task cancels downloads and retries.
		err = cmp.Or(s.failures.getPermanent(), err)
		_ = s.Close() // It repeats err, or fails to save progress that the next Open makes again.
		return nil, err
	}
	return s, nil
}

func (s *Store) loadManifest(ctx context.Context) (err error) {
	switch s.manifest, s.signer, err = readManifest(ctx, &s.options); {
	case errors.Is(err, fs.ErrNotExist):
		s.isTrusted.Store(true)
		s.signer = s.getSigner()
		return writeManifest(&s.options, &s.manifest, s.signer)
	case err != nil:
		return err
	case s.manifest.descriptions == nil:
		return s.migrateFormat2(ctx)
	}
	s.initialSigner, s.initialSignature = s.signer, s.manifest.storedSignature
	s.isTrusted.Store(s.signer.provenance != provenanceUnproved)
	// The index of an untrusted store is rebuilt before it is used.
	s.lacksAddedKeys.Store(s.isTrusted.Load() && s.signer.keySet != s.options.getFullKeySet())
	// A process may have died before it synced the manifest's name.
	return s.options.FileSystem.SyncDirectory(".")
}

// migrateFormat2 describes the files as they are, and leaves the manifest unsigned.
func (s *Store) migrateFormat2(ctx context.Context) error {
	sizes := map[string]int64{}
	for _, r := range s.manifest.runs {
		sizes[r.getFileName()] = max(sizes[r.getFileName()], r.getEntryOffset(r.entryCount))
	}
	for partition, log := range s.manifest.logs {
		for offset := uint64(0); offset < log.size; offset += segmentSize {
			name := newLocation(partition, offset).getSegmentName()
			size, err := s.readFileSize(name)
			// The last frame may end beyond the last segment.
			if errors.Is(err, fs.ErrNotExist) && offset > 0 && log.size-offset < maxFrameSize {
				continue
			}
			if errors.Is(err, fs.ErrNotExist) {
				return fmt.Errorf("%w: %w", ErrDamaged, err)
			}
			if err != nil {
				return err
			}
			sizes[name] = int64(min(uint64(size), log.size-offset))
		}
	}
	s.manifest.descriptions = map[string]pagefile.Description{}
	for name, size := range sizes {
		file := s.pageFiles.NewFile(name, pagefile.Description{})
		err := cmp.Or(file.RecordStoredBytes(size), ctx.Err())
		if err == nil {
			s.manifest.descriptions[name], err = finishFile(file)
		}
		if err != nil {
			return classifyReadError(err, name)
		}
	}
	return writeManifest(&s.options, &s.manifest, signer{})
}

func (s *Store) readFileSize(name string) (int64, error) {
	file, err := s.options.FileSystem.OpenReader(name)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return file.Size()
}

// removeUnlistedFiles deletes the files of earlier manifests and of unfinished work.
func (s *Store) removeUnlistedFiles() error {
	isListed := map[string]bool{}
	for name := range s.files {
		isListed[path.Base(name)] = true
	}
	for _, directory := range directoryNames {
		names, err := s.options.FileSystem.List(directory)
		for _, name := range names {
			if err == nil && !isListed[name] {
				err = s.options.FileSystem.Remove(path.Join(directory, name))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
