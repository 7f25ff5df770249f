package recordstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"sync"
	"sync/atomic"

	"mirova.example/viewsync/internal/storage/pagefile"
)

var (
	// ErrUnusable means that every further call fails, until the store is opened again.
	ErrUnusable = errors.New("the payment index is unusable")
	// ErrIndexDamaged means that the records are intact, as far as is known. DiscardIndex repairs it.
	ErrIndexDamaged = fmt.Errorf("%w: a run is damaged", ErrUnusable)
	// ErrDamaged means that records are lost.
	ErrDamaged = fmt.Errorf("%w: its records are damaged", ErrUnusable)

	errClosed   = fmt.Errorf("%w: it is closed", ErrUnusable)
	errChecksum = errors.New("wrong checksum")
)

// classifyReadError wraps ErrDamaged or ErrIndexDamaged around an error that the content or the absence of the
// file called name caused. It does not wrap a failure of the environment, such as a lack of file descriptors.
func classifyReadError(err error, name string) error {
	switch {
	case err == nil || !errors.Is(err, errChecksum) && !errors.Is(err, pagefile.ErrDamaged) && err != io.EOF && err != io.ErrUnexpectedEOF: //nolint:errorlint // A wrapped one is from a connection.
		return err
	case path.Dir(name) == runDirectoryName:
		return fmt.Errorf("%w: %s: %w", ErrIndexDamaged, name, err)
	}
	return fmt.Errorf("%w: %s: %w", ErrDamaged, name, err)
}

// failures holds the first ErrUnusable, and the latest result of each background task and of a change.
type failures struct {
	permanent atomic.Pointer[error]
	// cancelDownloads is called once permanent is set.
	cancelDownloads func()

	mutex  sync.Mutex
	byTask [taskCount]error
	change error
}

// keepIfPermanent returns err. A lost directory is ErrUnusable, since only Open creates one.
func (f *failures) keepIfPermanent(err error) error {
	if errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ErrUnusable) {
		err = fmt.Errorf("%w: %w", ErrUnusable, err)
	}
	if errors.Is(err, ErrUnusable) {
		f.permanent.CompareAndSwap(nil, new(err))
		f.cancelDownloads()
	}
	return err
}

func (f *failures) getPermanent() error {
	if err := f.permanent.Load(); err != nil {
		return *err
	}
	return nil
}

// setTaskResult returns err.
func (f *failures) setTaskResult(task int, err error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.byTask[task] = err
	return f.keepIfPermanent(err)
}

// setChangeResult returns err.
func (f *failures) setChangeResult(err error) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.change = err
	return f.keepIfPermanent(err)
}

func (f *failures) getCurrent() error {
	if err := f.getPermanent(); err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return errors.Join(errors.Join(f.byTask[:]...), f.change)
}
