package s3store_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

const lastModified = "Mon, 02 Jan 2006 15:04:05 GMT"

func TestSizeNeedsAContentLength(t *testing.T) {
	store := newStoreWithHandler(t, mockConfig, func(response http.ResponseWriter, request *http.Request) {
		response.Header().Set("ETag", `"0"`)
		if response.Header().Set("Last-Modified", lastModified); strings.HasSuffix(request.URL.Path, "/valid") {
			response.Header().Set("Content-Length", "7")
		}
	})
	size, err := store.GetSize(t.Context(), "valid")
	require.NoError(t, err)
	require.Equal(t, size, 7)
	_, err = store.GetSize(t.Context(), "file")
	require.ErrorContains(t, err, "Content-Length")
}

func TestListingIsBounded(t *testing.T) {
	const pageCount = 300
	padding := strings.Repeat("x", 1<<20)
	for name, test := range map[string]struct {
		getKey        func(page int64) string
		expectedError string
	}{
		"valid":          {func(page int64) string { return fmt.Sprint(page) }, ""},
		"cycle of pages": {func(page int64) string { return fmt.Sprint(min(page, 20+page%7)) }, "repeats"},
		"repeated path":  {func(int64) string { return "catalog/" }, "repeats"},
		"too many keys":  {func(page int64) string { return fmt.Sprint(page, padding) }, "listing exceeds"},
		"oversized page": {func(int64) string { return strings.Repeat(padding, 5) }, "too large"},
	} {
		t.Run(name, func(t *testing.T) {
			var requestCount atomic.Int64
			store := newStoreWithHandler(t, mockConfig, func(response http.ResponseWriter, _ *http.Request) {
				page := requestCount.Add(1)
				fmt.Fprintf(response, "<ListBucketResult><IsTruncated>%t</IsTruncated><NextContinuationToken>%d</NextContinuationToken>"+
					"<Contents><Key>%s</Key></Contents></ListBucketResult>", page < pageCount, page, test.getKey(page))
			})
			store.SetMaxListingSize(6 << 20)
			names, err := store.List(t.Context())
			if test.expectedError != "" {
				require.ErrorContains(t, err, test.expectedError)
				return
			}
			require.NoError(t, err)
			require.Equal(t, len(names), pageCount)
		})
	}
}

func TestIgnoredRangeIsNeitherDataNorTruncation(t *testing.T) {
	content := []byte("0123456789")
	store := newStoreWithHandler(t, mockConfig, func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Last-Modified", lastModified)
		response.Header().Set("ETag", `"0"`)
		_, _ = response.Write(content)
	})
	buffer := make([]byte, len(content))
	require.NoError(t, store.ReadAt(t.Context(), "file", buffer, 0))
	require.Equal(t, bytes.Equal(buffer, content), true)
	if err := store.ReadAt(t.Context(), "file", buffer[:4], 3); err == nil || errors.Is(err, io.EOF) {
		t.Fatalf("ReadAt at offset 3 returns %q and error %v, expected a failed request", buffer[:4], err)
	}
}

func TestOnlyAccessDeniedIsARefusal(t *testing.T) {
	for code, status := range map[string]int{"AccessDenied": 403, "RequestTimeTooSkewed": 403, "SlowDown": 503} {
		store := newStoreWithHandler(t, mockConfig, func(response http.ResponseWriter, _ *http.Request) {
			http.Error(response, "<Error><Code>"+code+"</Code></Error>", status)
		})
		require.Equal(t, errors.Is(store.ReadAt(t.Context(), "file", make([]byte, 1), 0), fs.ErrPermission), code == "AccessDenied")
	}
}
