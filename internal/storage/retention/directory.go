package retention

import (
	"fmt"
	"path/filepath"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/storage/archive/s3store"
	"mirova.example/viewsync/internal/tools/audit"
)

// NewReplica locates the log, catalog and archive of a replica directory.
func NewReplica(directory *config.Directory) (*Replica, error) {
	self := protocol.MemberID(directory.Self.ID)
	replica := &Replica{
		Genesis: directory.Cluster.ToProtocol(), EpochProofs: directory.Cluster.GetEpochs().ListProofs(0),
		Self:    self,
		Store:   storage.NewDirectory(directory.GetStorePath()),
		Catalog: storage.NewDirectory(filepath.Join(directory.GetStorePath(), "catalog")),
		Archive: archive.NewDirectory(storage.NewDirectory(archive.GetPath(directory.Path)), self),

		OfflineThrough: protocol.Sequence(directory.Settings.History.OfflineThrough), HasLogLimit: directory.Settings.History.GetKeepBytes() > 0,
	}
	if settings := directory.Settings.History.S3; settings != nil {
		store, err := NewS3Store(settings)
		if err != nil {
			return nil, fmt.Errorf("history.s3: %w", err)
		}
		replica.Archive = store
		replica.DelaysPruning = true
	}
	return replica, nil
}

// NewS3Store reads the secret key, and sends no request.
func NewS3Store(settings *config.S3Settings) (*s3store.Store, error) {
	endpoint, err := settings.ParseEndpoint()
	if err != nil {
		return nil, err
	}
	secretKey, err := settings.ReadSecretKey()
	if err != nil {
		return nil, err
	}
	return s3store.New(s3store.Config{
		Endpoint: endpoint, Region: settings.Region, Bucket: settings.Bucket, Prefix: settings.Prefix,
		AccessKeyID: settings.AccessKeyID, SecretAccessKey: secretKey,
	})
}

// ToAudit returns the replica as an audit sees it.
func (r *Replica) ToAudit() *audit.Replica {
	return &audit.Replica{
		Committee: r.Genesis, EpochProofs: r.EpochProofs, Self: r.Self, Store: r.Store, Archive: r.Archive,
		OfflineThrough: r.OfflineThrough, SkipsArchivedGaps: r.HasLogLimit || archive.HasPendingPrune(r.Catalog),
	}
}
