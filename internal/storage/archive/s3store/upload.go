package s3store

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"io"
	"io/fs"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"

	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/support/wait"
)

const (
	// partSize is the size of a part of an upload, and so the memory that an upload needs.
	partSize = 8 << 20
	// completionTimeout bounds the completion of an upload, for which the S3 API allows several minutes.
	completionTimeout = 10 * time.Minute
	// livenessInterval is the period of the requests that show, during a completion, that the service still responds.
	livenessInterval = 2 * time.Second
)

// computeContentMD5 returns the checksum without which a bucket with Object Lock refuses data.
func computeContentMD5(data []byte) string {
	checksum := md5.Sum(data)
	return base64.StdEncoding.EncodeToString(checksum[:])
}

// Replace implements archive.ObjectStore.
func (s *Store) Replace(ctx context.Context, name string, data []byte) error {
	return archive.RunWithStallTimeout(ctx, func(ctx context.Context, reportProgress func()) error {
		_, err := s.client.PutObject(ctx, s.bucket, s.prefix+name, newRequestBody(data, reportProgress), int64(len(data)), computeContentMD5(data), "", minio.PutObjectOptions{})
		return s.wrapError(name, err)
	})
}

// Put implements archive.ObjectStore. The object appears only once its upload is complete.
func (s *Store) Put(ctx context.Context, name string, write func(io.Writer) error) error {
	return archive.RunWithStallTimeout(ctx, func(ctx context.Context, reportProgress func()) error {
		id, err := s.client.NewMultipartUpload(ctx, s.bucket, s.prefix+name, minio.PutObjectOptions{})
		if err != nil {
			return s.wrapError(name, err)
		}
		output := &upload{Store: s, ctx: ctx, reportProgress: reportProgress, name: name, id: id, buffer: make([]byte, 0, partSize)}
		if err = write(output); err == nil {
			err = output.completeObject()
		}
		if err != nil {
			_ = s.client.AbortMultipartUpload(ctx, s.bucket, s.prefix+name, id) // Otherwise the bucket expires the parts.
		}
		return err
	})
}

// CheckExclusivePut returns an error if the service ignores If-None-Match. It uploads the object called name, twice if
// that is new. After a success it sends no further request.
func (s *Store) CheckExclusivePut(ctx context.Context, name string) error {
	if s.isPutExclusive.Load() {
		return nil
	}
	for range 2 {
		err := s.Put(ctx, name, func(output io.Writer) error {
			_, err := io.WriteString(output, "viewsync tests If-None-Match with this object.\n")
			return err
		})
		if errors.Is(err, fs.ErrExist) {
			s.isPutExclusive.Store(true)
			return nil
		}
		if err != nil {
			return err
		}
	}
	return s.wrapError(name, errors.New("the service ignores If-None-Match, so an upload could replace an archive file; use a service with conditional writes, or a directory"))
}

// upload is the io.Writer of one multipart upload.
type upload struct {
	*Store
	ctx            context.Context
	reportProgress func()
	name, id       string
	buffer         []byte
	parts          []minio.CompletePart
}

func (u *upload) Write(data []byte) (int, error) {
	u.reportProgress()
	for rest := data; len(rest) > 0; {
		if len(u.buffer) == partSize {
			if err := u.sendPart(); err != nil {
				return 0, err
			}
		}
		size := min(len(rest), partSize-len(u.buffer))
		u.buffer, rest = append(u.buffer, rest[:size]...), rest[size:]
	}
	return len(data), nil
}

func (u *upload) sendPart() error {
	part, err := u.client.PutObjectPart(u.ctx, u.bucket, u.prefix+u.name, u.id, len(u.parts)+1, newRequestBody(u.buffer, u.reportProgress),
		int64(len(u.buffer)), minio.PutObjectPartOptions{Md5Base64: computeContentMD5(u.buffer)})
	if err != nil {
		return u.wrapError(u.name, err)
	}
	u.parts, u.buffer = append(u.parts, minio.CompletePart{PartNumber: part.PartNumber, ETag: part.ETag}), u.buffer[:0]
	u.reportProgress()
	return nil
}

func (u *upload) completeObject() error {
	if err := u.sendPart(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(u.ctx, completionTimeout)
	var monitor sync.WaitGroup
	defer monitor.Wait()
	defer cancel()
	monitor.Go(func() { u.monitorLiveness(ctx) })
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	_, err := u.client.CompleteMultipartUpload(ctx, u.bucket, u.prefix+u.name, u.id, u.parts, options)
	return u.wrapError(u.name, err)
}

// monitorLiveness reports progress for as long as the service responds to other requests, until ctx ends.
func (u *upload) monitorLiveness(ctx context.Context) {
	for wait.Sleep(ctx, livenessInterval) == nil {
		// A service may lock the object that it is completing, so the request names another one.
		_, err := u.GetSize(ctx, u.name+".absent")
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			u.reportProgress()
		}
	}
}

// newRequestBody returns a body that can seek, which the client needs to retry a request.
func newRequestBody(data []byte, reportProgress func()) io.ReadSeeker {
	content := bytes.NewReader(data)
	return struct {
		io.Reader
		io.Seeker
	}{&progressReader{input: content, reportProgress: reportProgress}, content}
}
