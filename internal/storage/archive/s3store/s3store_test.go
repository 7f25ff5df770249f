package s3store_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage/archive/s3store"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
)

const identities = `{"identities": [{"name": "test", "credentials": [{"accessKey": "test-id", "secretKey": "test-secret"}], "actions": ["Admin"]}]}`

// startServer runs SeaweedFS on loopback, with one empty bucket.
func startServer(t *testing.T) s3store.Config {
	program, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("the SeaweedFS program weed is not installed")
	}
	ports, err := localcluster.ReservePorts(2)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "identities.json"), []byte(identities), 0o600))
	arguments := strings.Fields("-logtostderr server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none " +
		"-volume.max=32 -filer.localSocket=filer.sock -s3 -s3.config=identities.json -s3.localSocket=s3.sock -s3.port.iceberg=0")
	for index, service := range []string{"s3", "master", "volume", "filer"} {
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, ports.BasePort+2*index), fmt.Sprintf("-%s.port.grpc=%d", service, ports.BasePort+2*index+1))
	}
	var output bytes.Buffer
	server := exec.CommandContext(t.Context(), program, arguments...)
	server.Dir, server.Stdout, server.Stderr = directory, &output, &output
	server.Env = []string{"HOME=" + directory, "AWS_EC2_METADATA_DISABLED=true"}
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		if _ = server.Wait(); t.Failed() { // The end of the test has killed it.
			t.Logf("server output ends with:\n%s", output.Bytes()[max(0, output.Len()-4000):])
		}
	})
	config := s3store.Config{
		Endpoint: &url.URL{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", ports.BasePort)}, Region: "us-east-1",
		Bucket: "history", AccessKeyID: "test-id", SecretAccessKey: "test-secret",
	}
	client, err := minio.New(config.Endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(config.AccessKeyID, config.SecretAccessKey, ""), Region: config.Region, MaxRetries: 1,
	})
	require.NoError(t, err)
	require.WaitUntil(t, time.Minute, "the server creates the bucket", func() bool {
		return client.MakeBucket(t.Context(), config.Bucket, minio.MakeBucketOptions{}) == nil
	})
	return config
}

func putObject(ctx context.Context, store *s3store.Store, name string, content []byte, failure error) error {
	return store.Put(ctx, name, func(output io.Writer) error {
		if _, err := output.Write(content); err != nil {
			return err
		}
		return failure
	})
}

func TestRealServer(t *testing.T) {
	server := startServer(t)
	newStore := func(t *testing.T, secretKey string) *s3store.Store {
		config := server
		config.Prefix, config.SecretAccessKey = t.Name(), secretKey
		store, err := s3store.New(config)
		require.NoError(t, err)
		return store
	}
	content := make([]byte, 20<<20) // An upload of three parts.
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)

	t.Run("objects read as files do", func(t *testing.T) {
		store, buffer := newStore(t, server.SecretAccessKey), make([]byte, 1000)
		require.NoError(t, putObject(t.Context(), store, "large", content, nil))
		require.NoError(t, putObject(t.Context(), store, "nested/small", content[:10], nil))
		names, err := store.List(t.Context())
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(names), "[large]")
		require.NoError(t, store.ReadAt(t.Context(), "large", buffer, 8<<20-500))
		require.Equal(t, bytes.HasPrefix(content[8<<20-500:], buffer), true)
		require.ErrorIs(t, store.ReadAt(t.Context(), "nested/small", buffer, 5), io.EOF)
		require.ErrorIs(t, store.ReadAt(t.Context(), "nested/small", buffer, 50), io.EOF)
		require.ErrorIs(t, store.ReadAt(t.Context(), "missing", buffer, 0), fs.ErrNotExist)
	})
	t.Run("a failed upload leaves no object", func(t *testing.T) {
		store := newStore(t, server.SecretAccessKey)
		require.ErrorIs(t, putObject(t.Context(), store, "partial", content, io.EOF), io.EOF)
		_, err := store.GetSize(t.Context(), "partial")
		require.ErrorIs(t, err, fs.ErrNotExist)
	})
	t.Run("an upload does not replace one that completes first", func(t *testing.T) {
		faster, config := newStore(t, server.SecretAccessKey), server
		proxy := httputil.NewSingleHostReverseProxy(server.Endpoint)
		config.Prefix = t.Name()
		slower := newStoreWithHandler(t, config, func(response http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPost && request.URL.Query().Has("uploadId") {
				if err := putObject(t.Context(), faster, "file", content[:10], nil); err != nil {
					t.Error(err)
				}
			}
			proxy.ServeHTTP(response, request)
		})
		require.ErrorIs(t, putObject(t.Context(), slower, "file", content, nil), fs.ErrExist)
		size, err := faster.GetSize(t.Context(), "file")
		require.NoError(t, err)
		require.Equal(t, size, 10)
	})
	t.Run("every upload has the checksum that Object Lock requires", func(t *testing.T) {
		proxy := httputil.NewSingleHostReverseProxy(server.Endpoint)
		store := newStoreWithHandler(t, server, func(response http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodPut && request.Header.Get("Content-MD5") == "" {
				t.Errorf("PUT %s has no Content-MD5 header", request.URL)
			}
			proxy.ServeHTTP(response, request)
		})
		require.NoError(t, putObject(t.Context(), store, "locked/large", content, nil))
		require.NoError(t, store.Replace(t.Context(), "locked/small", content[:10]))
	})
	t.Run("the service honors If-None-Match", func(t *testing.T) {
		for range 2 {
			require.NoError(t, newStore(t, server.SecretAccessKey).CheckExclusivePut(t.Context(), "probe"))
		}
	})
	t.Run("a wrong secret is named", func(t *testing.T) {
		require.ErrorContains(t, putObject(t.Context(), newStore(t, "wrong"), "refused", content, nil), "signature")
	})
	t.Run("replicas share an archive", func(t *testing.T) {
		chain := chaintest.NewStandard(t, 1)
		for member := range protocol.MemberID(2) {
			replica := chain.NewReplica(member)
			replica.Archive = newStore(t, server.SecretAccessKey)
			replica.ReplaceDisk(t, chain.Steps)
			require.Equal(t, len(replica.ExportAll(t)) > 0, member == 0)
			pruned, err := replica.PruneLog(t.Context(), 0)
			require.NoError(t, err)
			require.Equal(t, pruned.PrunedThrough, 39)
			require.NoError(t, replica.OpenHistory(t).Archive.SynchronizeCatalogs(t.Context()))
			report, err := replica.StopAndVerify(t)
			require.NoError(t, err)
			require.Equal(t, report.ExecutedBlockCount, 50)

			replica.ReplaceDisk(t, nil)
			block, err := replica.OpenHistory(t).ReadExecutedBlock(t.Context(), 2)
			require.NoError(t, err)
			require.Equal(t, block.Block.Hash, chain.GetStep(2).Block.Block.Hash)
		}
	})
}
