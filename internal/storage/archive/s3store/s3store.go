// Package s3store keeps an archive in a bucket of an S3-compatible service.
package s3store

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"
)

const (
	// partSize is the size of a part of an upload, and so the memory that an upload needs.
	partSize = 8 << 20
	// These timeouts end a transfer that has stalled.
	readTimeout   = time.Minute
	uploadTimeout = 15 * time.Minute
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
}

// New sends no request.
func New(config Config) (*Store, error) {
	isSecure := config.Endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	transport.Proxy = nil
	client, err := minio.NewCore(config.Endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(config.AccessKeyID, config.SecretAccessKey, ""),
		Secure: isSecure, Transport: transport, Region: config.Region, MaxRetries: 3,
	})
	if err != nil {
		return nil, err
	}
	client.SetS3EnableDualstack(false)
	return &Store{*client, config.Bucket, strings.TrimPrefix(strings.Trim(config.Prefix, "/")+"/", "/")}, nil
}

func (s *Store) wrapError(name string, err error) error {
	switch response := minio.ToErrorResponse(err); {
	case err == nil:
		return nil
	case response.Code == minio.NoSuchKey:
		err = fs.ErrNotExist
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
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: s.prefix}) {
		if object.Err != nil {
			return nil, s.wrapError("", object.Err)
		}
		if name := strings.TrimPrefix(object.Key, s.prefix); !strings.Contains(name, "/") {
			names = append(names, name)
		}
	}
	return names, ctx.Err()
}

// GetSize implements archive.ObjectStore.
func (s *Store) GetSize(ctx context.Context, name string) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	info, err := s.client.StatObject(ctx, s.bucket, s.prefix+name, minio.StatObjectOptions{})
	return info.Size, s.wrapError(name, err)
}

// ReadAt implements archive.ObjectStore.
func (s *Store) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) error {
	if len(buffer) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(len(buffer))-1); err != nil {
		return err
	}
	body, info, _, err := s.client.GetObject(ctx, s.bucket, s.prefix+name, options)
	if err != nil {
		return s.wrapError(name, err)
	}
	defer body.Close()
	if info.Size >= 0 && info.Size < int64(len(buffer)) {
		return fmt.Errorf("object %s ends at offset %d: %w", name, offset+info.Size, io.EOF)
	}
	_, err = io.ReadFull(body, buffer)
	return s.wrapError(name, err)
}

// Put implements archive.ObjectStore. The object appears only once its upload is complete.
func (s *Store) Put(ctx context.Context, name string, write func(io.Writer) error) error {
	ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	reader, writer := io.Pipe()
	var upload errgroup.Group
	upload.Go(func() error {
		_, err := s.client.Client.PutObject(ctx, s.bucket, s.prefix+name, reader, -1, minio.PutObjectOptions{PartSize: partSize})
		err = s.wrapError(name, err)
		reader.CloseWithError(err)
		return err
	})
	if err := write(writer); err != nil {
		writer.CloseWithError(context.Canceled) // An io.EOF from write would complete the upload.
		_ = upload.Wait()                       // The error of write is the cause.
		return err
	}
	writer.CloseWithError(nil)
	return upload.Wait()
}
