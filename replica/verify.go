package replica

import (
	"context"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/storage/retention"
)

// Report says what Verify covered.
type Report struct {
	// FirstSequence is above 1 if earlier blocks were pruned and their archive files are elsewhere.
	FirstSequence uint64
	LastSequence  uint64
	// BlockHash is that of the block at LastSequence, in hexadecimal.
	BlockHash string
	// ExecutedBlockCount counts the blocks up to LastSequence that were executed again.
	ExecutedBlockCount uint64
}

// Verify audits a stopped replica as "viewsync verify" does, and changes nothing. It checks every
// certificate, signature and hash chain, executes the history on app, and compares the results and
// snapshots. It returns the first defect as an error.
func Verify(ctx context.Context, directory string, app application.Application) (Report, error) {
	if app == nil {
		return Report{}, errNoApplication
	}
	loaded, err := config.LoadDirectory(directory)
	if err != nil {
		return Report{}, err
	}
	stored, err := retention.NewReplica(loaded)
	if err != nil {
		return Report{}, err
	}
	report, err := stored.ToAudit().VerifyReplica(ctx, app)
	if err != nil {
		return Report{}, err
	}
	return Report{
		FirstSequence: uint64(report.FirstSequence), LastSequence: uint64(report.LastSequence),
		BlockHash: report.BlockHash, ExecutedBlockCount: report.ExecutedBlockCount,
	}, nil
}
