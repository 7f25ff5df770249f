package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
)

// ErrForeignArchive means that the archive location is in use by another cluster.
var ErrForeignArchive = errors.New("the archive belongs to another cluster")

// checkOwner precedes a write. In another cluster's location, a new file would fail that cluster's audit, and the
// signed catalog would replace its own. A location belongs to this cluster if it holds a verified file. Otherwise the
// headers of its first and last file decide, and one of this cluster suffices.
func (a *Archive) checkOwner(ctx context.Context) error {
	if len(a.ListRanges()) > 0 {
		return nil
	}
	if a.hasListingFailed {
		// A failing listing stops no archiving unless there is a catalog to lose.
		if _, err := a.config.Objects.GetSize(ctx, a.signed.prefix+rangesName); errors.Is(err, fs.ErrNotExist) {
			return nil
		}
	}
	files, err := a.ListFiles(ctx)
	if err != nil || len(files) == 0 {
		return err
	}
	var refusal error
	for _, name := range []FileRange{files[0], files[len(files)-1]} {
		var header fileHeader
		unverified := &file{objects: a.config.Objects, name: name}
		switch err := wrapFileError(name, unverified.readValue(ctx, 0, int64(fileHeaderSize), &header)); {
		case IsOffline(err) || IsInvalid(err):
		case err != nil:
			return err
		case header.clusterID == a.clusterID:
			return nil
		default:
			refusal = fmt.Errorf("%w: %s has cluster %s, expected %s; keep its files, and give this cluster its own directory or prefix",
				ErrForeignArchive, name.GetFileName(), header.clusterID, a.clusterID)
		}
	}
	return refusal
}
