package s3store_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/storage/archive/s3store"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/require"
)

// handlerTransport serves every request in memory, whatever its host. It opens no socket.
type handlerTransport http.HandlerFunc

func (h handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	h(recorder, request)
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	if request.Method == http.MethodHead {
		recorder.Body = new(bytes.Buffer)
	}
	return recorder.Result(), nil
}

func newInMemoryStore(t *testing.T, handler handlerTransport) *s3store.Store {
	config := mockConfig
	config.Endpoint = &url.URL{Scheme: "https", Host: "127.0.0.1"}
	store, err := s3store.NewWithTransport(config, handler)
	require.NoError(t, err)
	return store
}

func isCompletion(request *http.Request) bool {
	return request.Method == http.MethodPost && request.URL.Query().Has("uploadId")
}

// serveEmptyBucket accepts every upload, whatever its conditions, and stores nothing.
func serveEmptyBucket(response http.ResponseWriter, request *http.Request) {
	switch {
	case isCompletion(request):
		fmt.Fprint(response, "<CompleteMultipartUploadResult><Bucket>history</Bucket></CompleteMultipartUploadResult>")
	case request.Method == http.MethodPost:
		fmt.Fprint(response, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
	case request.Method == http.MethodPut:
		response.Header().Set("ETag", `"0"`)
	case request.URL.Query().Has("list-type"):
		fmt.Fprint(response, `<?xml version="1.0" encoding="UTF-8"?><ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/"/>`)
	default:
		http.Error(response, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	}
}

// callEveryMethod returns the error of each method of store, by name.
func callEveryMethod(t *testing.T, store *s3store.Store) map[string]error {
	_, listError := store.List(t.Context())
	_, sizeError := store.GetSize(t.Context(), "file")
	return map[string]error{
		"List":    listError,
		"GetSize": sizeError,
		"ReadAt":  store.ReadAt(t.Context(), "file", make([]byte, 100), 0),
		"Replace": store.Replace(t.Context(), "file", []byte{1}),
		"Put":     putObject(t.Context(), store, "file", []byte{1}, nil),
	}
}

func TestResponseOfAProxySaysNothingAboutAnObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for method, err := range callEveryMethod(t, newInMemoryStore(t, serveEmptyBucket)) {
			if method == "GetSize" || method == "ReadAt" {
				require.ErrorIs(t, err, fs.ErrNotExist)
			} else {
				require.NoError(t, err)
			}
		}
		const page = "<html><body>Maintenance</body></html>"
		for _, status := range []int{200, 403, 404, 412, 416} {
			for _, body := range []string{"", "404 page not found", `{"message": "no route"}`, page} {
				store := newInMemoryStore(t, func(response http.ResponseWriter, request *http.Request) {
					response.Header().Set("Last-Modified", lastModified)
					response.Header().Set("Content-Length", fmt.Sprint(len(body)))
					response.Header().Set("Content-Type", http.DetectContentType([]byte(body)))
					if body == page && request.Method != http.MethodPut {
						response.Header().Set("ETag", `"static-file"`)
					}
					response.WriteHeader(status)
					fmt.Fprint(response, body)
				})
				for method, err := range callEveryMethod(t, store) {
					isVerdict := archive.IsOffline(err) || archive.IsInvalid(err) || errors.Is(err, fs.ErrExist) || errors.Is(err, io.EOF)
					if err == nil || isVerdict {
						t.Errorf("%s returns %v for status %d with body %q, expected a failed request", method, err, status, body)
					}
				}
			}
		}
	})
}

func TestMissingBucketIsNoMissingObject(t *testing.T) {
	store := newInMemoryStore(t, func(response http.ResponseWriter, _ *http.Request) {
		http.Error(response, "<Error><Code>NoSuchBucket</Code></Error>", http.StatusNotFound)
	})
	_, err := store.GetSize(t.Context(), "file")
	require.ErrorContains(t, err, "bucket does not exist")
	require.Equal(t, archive.IsOffline(err), false)
}

func TestCompletionMayTakeMinutesWhileTheServiceResponds(t *testing.T) {
	for name, test := range map[string]struct {
		completionDuration, expectedDuration time.Duration
		stallsOtherRequests                  bool
	}{
		"slow completion":    {5 * time.Minute, 5 * time.Minute, false},
		"endless completion": {time.Hour, 10 * time.Minute, false},
		"stalled service":    {time.Hour, 16 * time.Second, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := newInMemoryStore(t, func(response http.ResponseWriter, request *http.Request) {
					if isCompletion(request) || test.stallsOtherRequests && request.Method == http.MethodHead {
						_ = wait.Sleep(request.Context(), test.completionDuration)
					}
					serveEmptyBucket(response, request)
				})
				startTime := time.Now()
				err := putObject(t.Context(), store, "file", []byte{1}, nil)
				require.Equal(t, time.Since(startTime), test.expectedDuration)
				require.Equal(t, err == nil, test.expectedDuration == test.completionDuration)
			})
		})
	}
}

func TestServiceThatIgnoresIfNoneMatchGetsNoArchiveFile(t *testing.T) {
	var hasUploadedFile atomic.Bool
	chain := chaintest.NewStandard(t, 1)
	replica := chain.StartReplica(t, chain.Steps)
	replica.Archive = newInMemoryStore(t, func(response http.ResponseWriter, request *http.Request) {
		if isCompletion(request) && strings.HasSuffix(request.URL.Path, ".archive") {
			hasUploadedFile.Store(true)
		}
		serveEmptyBucket(response, request)
	})
	_, err := replica.Export(t, math.MaxInt64)
	require.ErrorContains(t, err, "ignores If-None-Match")
	require.Equal(t, hasUploadedFile.Load(), false)
}

func TestRequestsStayInTheRegionOfTheEndpoint(t *testing.T) {
	for _, test := range []struct{ endpoint, region, expectedHost, expectedError string }{
		{"s3.eu-central-1.amazonaws.com", "", "history.s3.eu-central-1.amazonaws.com", ""},
		{"s3.dualstack.eu-west-1.amazonaws.com", "eu-west-1", "history.s3.dualstack.eu-west-1.amazonaws.com", ""},
		{"s3.amazonaws.com", "eu-west-1", "history.s3.eu-west-1.amazonaws.com", ""},
		{"s3.example.com", "eu-west-1", "s3.example.com", ""},
		{"s3.eu-central-1.amazonaws.com", "us-east-1", "", `is in "eu-central-1"`},
		{"s3.eu-future-9.amazonaws.com", "", "", `region "eu-future-9"`},
	} {
		synctest.Test(t, func(t *testing.T) {
			var actualHost string
			config := mockConfig
			config.Endpoint = &url.URL{Scheme: "https", Host: test.endpoint}
			config.Region = test.region
			store, err := s3store.NewWithTransport(config, handlerTransport(func(response http.ResponseWriter, request *http.Request) {
				actualHost = request.URL.Host
				serveEmptyBucket(response, request)
			}))
			if err == nil {
				err = store.Replace(t.Context(), "file", []byte{1})
			}
			require.Equal(t, actualHost, test.expectedHost)
			if test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}
