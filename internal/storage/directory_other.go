//go:build !linux

package storage

func (f diskFile) Allocate(size int64) error {
	currentSize, err := f.Size()
	if err != nil {
		return err
	}
	return f.Truncate(max(size, currentSize))
}

// WriteBack does nothing: only Linux has sync_file_range.
func (diskFile) WriteBack(_, _ int64) error { return nil }
