// Package s3store keeps an archive in a bucket of an S3-compatible service.
package s3store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"mirova.example/viewsync/internal/storage/archive"
)

const (
	// progressSize is the number of transferred bytes that count as progress.
	progressSize = 64 << 10
	// defaultMaxListingSize limits the bytes of a listing's names, with listedNameOverhead for each. It admits
	// 4 million archive files.
	defaultMaxListingSize = 256 << 20
	listedNameOverhead    = 16

	defaultRegion = "us-east-1"
)

// Config locates an archive. Nothing is taken from the environment or an instance metadata service, and
// requests go only to Endpoint or, for a global or legacy endpoint of AWS, to that of Region.
type Config struct {
	// Endpoint has the scheme http or https, and a host.
	Endpoint *url.URL
	// Region defaults to that of an AWS Endpoint, and otherwise to defaultRegion.
	Region string
	Bucket string
	// Prefix is the slash-separated directory in Bucket. It may be empty.
	Prefix                       string
	AccessKeyID, SecretAccessKey string
}

// Store implements archive.ObjectStore.
type Store struct {
	client         minio.Core
	bucket, prefix string
	maxListingSize int
	// isPutExclusive is set once CheckExclusivePut has succeeded.
	isPutExclusive atomic.Bool
}

// New sends no request.
func New(config Config) (*Store, error) {
	transport, err := minio.DefaultTransport(config.Endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.Proxy = nil
	transport.ResponseHeaderTimeout = 0                    // Each method has its own timeout.
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns // There is one host, and a restore reads many pages at once.
	return newStore(config, transport)
}

func newStore(config Config, inner http.RoundTripper) (*Store, error) {
	endpointRegion := s3utils.GetRegionFromURL(*config.Endpoint)
	region := cmp.Or(config.Region, endpointRegion, defaultRegion)
	if endpointRegion != "" && region != endpointRegion {
		return nil, fmt.Errorf("region is %q, but the endpoint %s is in %q", region, config.Endpoint.Host, endpointRegion)
	}
	transport := checkedTransport{inner: inner}
	if s3utils.IsAmazonEndpoint(*config.Endpoint) {
		transport.awsRegion = region
	}
	client, err := minio.NewCore(config.Endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(config.AccessKeyID, config.SecretAccessKey, ""),
		Secure: config.Endpoint.Scheme == "https", Transport: transport, Region: region, MaxRetries: 3,
	})
	if err != nil {
		return nil, err
	}
	client.SetS3EnableDualstack(strings.Contains(config.Endpoint.Host, ".dualstack."))
	prefix := strings.TrimPrefix(strings.Trim(config.Prefix, "/")+"/", "/")
	return &Store{client: *client, bucket: config.Bucket, prefix: prefix, maxListingSize: defaultMaxListingSize}, nil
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

var errObjectAppeared = errors.New("the object is readable, but the HEAD request has failed")

// GetSize implements archive.ObjectStore.
func (s *Store) GetSize(ctx context.Context, name string) (int64, error) {
	size, err := s.requestSize(ctx, name)
	if errors.Is(err, errObjectAppeared) {
		// Another replica may have created the object between the two requests.
		return s.requestSize(ctx, name)
	}
	return size, err
}

func (s *Store) requestSize(ctx context.Context, name string) (size int64, err error) {
	err = archive.RunWithStallTimeout(ctx, func(ctx context.Context, _ func()) error {
		info, err := s.client.StatObject(ctx, s.bucket, s.prefix+name, minio.StatObjectOptions{})
		if size = info.Size; err == nil && size < 0 {
			size, err = 0, errors.New("the HEAD response has no Content-Length")
		}
		return s.wrapError(name, err)
	})
	if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, fs.ErrExist) && !errors.Is(err, io.EOF) {
		return size, err
	}
	return 0, s.confirmHeadError(ctx, name, err)
}

// confirmHeadError repeats a failed HEAD request as GET, because only a body shows that the service has written the error.
func (s *Store) confirmHeadError(ctx context.Context, name string, headError error) error {
	err := s.ReadAt(ctx, name, make([]byte, 1), 0)
	if err == nil || errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: %s", errObjectAppeared, headError.Error())
	}
	return err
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

// Sync implements archive.ObjectStore. The S3 API has no such request, so the service must
// make an object durable before it is visible. No client can test that.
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
