package outgoingindex

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/recordstore"
)

const storeDirectoryName = "index"

// Option configures Open.
type Option func(*Outbox)

// WithKey makes the outbox sign its files with the gateway key, and trust those that it has signed.
func WithKey(getKey func() ed25519.PrivateKey) Option {
	return func(o *Outbox) { o.options.GetKey = getKey }
}

// WithProofAfterKeyChange sets recordstore.Options.ProvesAfterKeyChange.
func WithProofAfterKeyChange(isRequired bool) Option {
	return func(o *Outbox) { o.options.ProvesAfterKeyChange = isRequired }
}

// WithFileSystem keeps the records and their index in fileSystem.
func WithFileSystem(fileSystem storage.FileSystem) Option {
	return func(o *Outbox) { o.options.FileSystem = fileSystem }
}

// WithFormat1Import selects whether Open imports an outbox of format 1, whose records nothing can prove.
func WithFormat1Import(isTrusted bool) Option {
	return func(o *Outbox) { o.importsFormat1 = isTrusted }
}

// Open opens or creates the outbox in directory. An outbox that has lost records opens empty. If ctx ends
// first, the next Open resumes the work.
func Open(ctx context.Context, directory string, identity Identity, maxOpenFiles int, logger *slog.Logger, options ...Option) (*Outbox, error) {
	fileSystem := storage.NewDirectory(directory)
	if err := fileSystem.MakeDirectory("."); err != nil {
		return nil, err
	}
	directoryLock, err := fileSystem.Lock()
	if err != nil {
		return nil, fmt.Errorf("only one gateway may use an outbox: %w", err)
	}
	o := &Outbox{
		path: filepath.Join(directory, storeDirectoryName), identity: identity, logger: logger, directoryLock: directoryLock,
		options: recordstore.NewOptions(listKeys, maxOpenFiles),
	}
	o.options.Purpose = "outbox"
	o.options.ListAddedKeys = listSubjectKeys
	o.options.GetReplacementID = getReplacementID
	for _, applyOption := range options {
		applyOption(o)
	}
	if err = os.RemoveAll(filepath.Join(directory, obsoleteDirectoryName)); err == nil {
		err = o.reopenStore(ctx, nil)
	}
	if err == nil {
		o.openedSignature = o.store.Load().GetInitialSignature()
	}
	if err == nil && o.importsFormat1 {
		err = o.migrateFormat1(ctx)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the outbox in %s: %w", directory, err), o.Close())
	}
	return o, nil
}

func (o *Outbox) loadStore(ctx context.Context) error {
	store, err := recordstore.Open(ctx, o.path, o.options)
	if err != nil {
		return err
	}
	loaded := &state{cluster: o.identity.Cluster, member: o.identity.Member}
	if encoded := store.GetState(); len(encoded) > 0 && protocol.Decode(encoded, loaded) != nil {
		return errors.Join(fmt.Errorf("%w: its progress is malformed", recordstore.ErrDamaged), store.Close())
	}
	if loaded.cluster != o.identity.Cluster || loaded.member != o.identity.Member {
		return errors.Join(errForeign, store.Close())
	}
	o.state.Store(loaded)
	o.store.Store(store)
	return nil
}

// reopenStore discards as little of the closed store as failure requires, and opens it.
func (o *Outbox) reopenStore(ctx context.Context, failure error) error {
	if errors.Is(failure, recordstore.ErrIndexDamaged) {
		o.logger.Warn("rebuilding the outbox's index from its records", "cause", failure)
		if failure = recordstore.DiscardIndex(o.path, o.options); failure != nil && !errors.Is(failure, recordstore.ErrDamaged) {
			return failure
		}
	}
	if !errors.Is(failure, recordstore.ErrDamaged) {
		if failure = o.loadStore(ctx); !errors.Is(failure, recordstore.ErrDamaged) {
			return failure
		}
	}
	o.logger.Warn("discarding the damaged outbox; the gateway rebuilds it from history", "cause", failure)
	if err := recordstore.DiscardRecords(o.path, o.options); err != nil {
		return err
	}
	if err := o.loadStore(ctx); err != nil {
		return err
	}
	return o.RemoveRestoreMarker()
}

// Reset makes the outbox usable after ErrUnusable. It rebuilds a damaged index from the records, and
// discards everything if records are lost. The progress and the summaries may then be earlier ones.
func (o *Outbox) Reset(ctx context.Context) error {
	store := o.store.Load()
	failure := store.GetFailure()
	_ = store.Close() // It repeats failure, or loses only the latest commits.
	return o.reopenStore(ctx, failure)
}

// Close makes every commit durable and releases the directory.
func (o *Outbox) Close() (err error) {
	if store := o.store.Load(); store != nil {
		err = store.Close()
	}
	return errors.Join(err, o.directoryLock.Close())
}
