package s3store

import (
	"context"

	"github.com/minio/minio-go/v7"

	"mirova.example/viewsync/internal/storage/archive"
)

// Remove implements archive.MutableStore.
func (s *Store) Remove(ctx context.Context, name string) error {
	return archive.RunWithStallTimeout(ctx, func(ctx context.Context, _ func()) error {
		return s.wrapError(name, s.client.RemoveObject(ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{}))
	})
}
