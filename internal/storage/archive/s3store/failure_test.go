package s3store_test

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"testing"

	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/storage/archive/s3store"
	"mirova.example/viewsync/internal/testing/require"
)

var mockConfig = s3store.Config{Region: "us-east-1", Bucket: "history", AccessKeyID: "test-id", SecretAccessKey: "test-secret"}

func newStoreWithHandler(t *testing.T, config s3store.Config, handler http.HandlerFunc) *s3store.Store {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	config.Endpoint = &url.URL{Scheme: "http", Host: server.Listener.Addr().String()}
	store, err := s3store.New(config)
	require.NoError(t, err)
	return store
}

func TestEveryCallGivesUpOnAStalledService(t *testing.T) {
	t.Parallel()
	store := newStoreWithHandler(t, mockConfig, func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		switch {
		case strings.HasSuffix(request.URL.Path, "/stalled-part") && request.URL.Query().Has("uploads"):
			fmt.Fprint(response, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
			return
		case strings.HasSuffix(request.URL.Path, "/stalled-body"):
			response.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
			response.Header().Set("ETag", `"0"`)
			_ = http.NewResponseController(response).Flush()
		}
		<-request.Context().Done()
	})
	ctx := t.Context()
	var calls sync.WaitGroup
	for name, call := range map[string]func() (any, error){
		"listing":         func() (any, error) { return store.List(ctx) },
		"size":            func() (any, error) { return store.GetSize(ctx, "file") },
		"response header": func() (any, error) { return nil, store.ReadAt(ctx, "file", make([]byte, 10), 0) },
		"response body":   func() (any, error) { return nil, store.ReadAt(ctx, "stalled-body", make([]byte, 10), 0) },
		"replacement":     func() (any, error) { return nil, store.Replace(ctx, "file", make([]byte, 10)) },
		"upload start":    func() (any, error) { return nil, putObject(ctx, store, "file", make([]byte, 10), nil) },
		"upload part":     func() (any, error) { return nil, putObject(ctx, store, "stalled-part", make([]byte, 10), nil) },
	} {
		calls.Go(func() {
			if _, err := call(); !errors.Is(err, archive.ErrStalled) {
				t.Errorf("a stalled %s returns %v, expected ErrStalled", name, err)
			}
		})
	}
	calls.Wait()
}

func TestOnlyAMissingOrColdObjectIsOffline(t *testing.T) {
	for code, status := range map[string]int{"NoSuchKey": 404, "InvalidObjectState": 403, "AccessDenied": 403, "NoSuchBucket": 404} {
		store := newStoreWithHandler(t, mockConfig, func(response http.ResponseWriter, _ *http.Request) {
			response.WriteHeader(status)
			fmt.Fprintf(response, "<Error><Code>%s</Code></Error>", code)
		})
		err := store.ReadAt(t.Context(), "file", make([]byte, 10), 0)
		if expected := code == "NoSuchKey" || code == "InvalidObjectState"; err == nil || archive.IsOffline(err) != expected {
			t.Errorf("code %s returns %v, expected an error for which IsOffline is %t", code, err, expected)
		}
	}
}
