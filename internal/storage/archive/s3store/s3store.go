// Package s3store keeps an archive in a bucket of an S3-compatible service.
package s3store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"mirova.example/viewsync/internal/storage/archive"
)

const (
	// progressSize is the number of transferred bytes that count as progress.
	progressSize = 64 << 10
	// defaultMaxListingSize limits the bytes of a listing's names, with listedNameOverhead for each. It admits
	// 4 million archive files.
	defaultMaxListingSize = 256 << 20
	listedNameOverhead    = 16
)

// Config locates an archive. Nothing is taken from the environment or an instance metadata service, and
// requests go only to Endpoint.
type Config struct {
	// Endpoint has the scheme http or https, and a host.
	Endpoint *url.URL
	Region   string
	Bucket   string
	// Prefix is the slash-separated directory in Bucket. It may be empty.
	Prefix                       string
	AccessKeyID, SecretAccessKey string
}

// Store implements archive.ObjectStore.
type Store struct {
	client         minio.Core
	bucket, prefix string
	maxListingSize int
}

// New sends no request.
func New(config Config) (*Store, error) {
	isSecure := config.Endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	transport.Proxy = nil
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns // There is one host, and a restore reads many pages at once.
	client, err := minio.NewCore(config.Endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(config.AccessKeyID, config.SecretAccessKey, ""),
		Secure: isSecure, Transport: checkedTransport{transport}, Region: config.Region, MaxRetries: 3,
	})
	if err != nil {
		return nil, err
	}
	client.SetS3EnableDualstack(false)
	return &Store{*client, config.Bucket, strings.TrimPrefix(strings.Trim(config.Prefix, "/")+"/", "/"), defaultMaxListingSize}, nil
}

func (s *Store) wrapError(name string, err error) error {
	switch response := minio.ToErrorResponse(err); {
	case err == nil:
		return nil
	case response.Code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case response.Code == minio.InvalidObjectState:
		err = archive.ErrColdStorage
	case response.Code == minio.AccessDenied:
		err = fmt.Errorf("%w: %s", fs.ErrPermission, err.Error())
	case response.Code == minio.PreconditionFailed:
		err = fs.ErrExist
	case response.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		err = io.EOF
	default:
		// A closed connection must not match io.EOF, which means a truncated object.
		err = fmt.Errorf("request failed: %s", err.Error())
	}
	return fmt.Errorf("s3://%s/%s%s: %w", s.bucket, s.prefix, name, err)
}

// List implements archive.ObjectStore.
func (s *Store) List(ctx context.Context) (names []string, err error) {
	err = archive.RunWithStallTimeout(ctx, func(ctx context.Context, reportProgress func()) error {
		// Brent's algorithm detects a cycle of pages without assuming an order: savedKey changes at each power of two.
		keyCount, size, savedKey := 0, 0, ""
		for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix}) {
			if object.Err != nil {
				return s.wrapError("", object.Err)
			}
			if keyCount > 0 && object.Key == savedKey {
				return s.wrapError("", fmt.Errorf("the listing repeats the key %.200q", object.Key))
			}
			if keyCount++; keyCount&(keyCount-1) == 0 {
				savedKey = object.Key
			}
			name := strings.TrimPrefix(object.Key, s.prefix)
			if size += len(name) + listedNameOverhead; size > s.maxListingSize {
				return s.wrapError("", fmt.Errorf("the listing exceeds %d MiB after %d keys", s.maxListingSize>>20, keyCount))
			}
			if !strings.Contains(name, "/") {
				names = append(names, strings.Clone(name))
			}
			reportProgress()
		}
		return ctx.Err()
	})
	return names, err
}

// GetSize implements archive.ObjectStore.
func (s *Store) GetSize(ctx context.Context, name string) (size int64, err error) {
	err = archive.RunWithStallTimeout(ctx, func(ctx context.Context, _ func()) error {
		info, err := s.client.StatObject(ctx, s.bucket, s.prefix+name, minio.StatObjectOptions{})
		if size = info.Size; err == nil && size < 0 {
			size, err = 0, errors.New("the HEAD response has no Content-Length")
		}
		return s.wrapError(name, err)
	})
	return size, err
}

// ReadAt implements archive.ObjectStore.
func (s *Store) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) error {
	if len(buffer) == 0 {
		return nil
	}
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(len(buffer))-1); err != nil {
		return err
	}
	return archive.RunWithStallTimeout(ctx, func(ctx context.Context, reportProgress func()) error {
		body, info, _, err := s.client.GetObject(ctx, s.bucket, s.prefix+name, options)
		if err != nil {
			return s.wrapError(name, err)
		}
		defer body.Close()
		if info.Size >= 0 && info.Size < int64(len(buffer)) {
			return fmt.Errorf("object %s ends at offset %d: %w", name, offset+info.Size, io.EOF)
		}
		_, err = io.ReadFull(&progressReader{input: body, reportProgress: reportProgress}, buffer)
		return s.wrapError(name, err)
	})
}

// Sync implements archive.ObjectStore. An object is durable once it is visible.
func (*Store) Sync(context.Context, string) error { return nil }

// progressReader calls reportProgress after every progressSize bytes.
type progressReader struct {
	input          io.Reader
	reportProgress func()
	unreportedSize int
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	size, err := r.input.Read(buffer)
	if r.unreportedSize += size; r.unreportedSize >= progressSize {
		r.unreportedSize = 0
		r.reportProgress()
	}
	return size, err
}
