package config

import (
	"fmt"
	"maps"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

// A linear reader needs a fraction of a second for this file, and a quadratic one several minutes.
func TestClusterFileWithManyParametersLoadsWithinTheRejoinTime(t *testing.T) {
	const parameterCount, rejoinTime = 250_000, 10 * time.Second
	cluster, err := LoadClusterIn(createReplicaDirectory(t))
	require.NoError(t, err)
	cluster.Application = map[string]string{}
	for index := range parameterCount {
		cluster.Application[fmt.Sprintf("bank_code.DE%08d", index)] = strconv.Itoa(index % 4)
	}
	cluster.Fingerprint = cluster.computeFingerprint()
	path := filepath.Join(t.TempDir(), ClusterFileName)
	require.NoError(t, cluster.Write(path))

	startTime := time.Now()
	loaded, err := LoadCluster(path)
	require.NoError(t, err)
	if elapsed := time.Since(startTime); elapsed > rejoinTime {
		t.Errorf("loading %d parameters took %v, expected at most %v", parameterCount, elapsed, rejoinTime)
	}
	require.Equal(t, maps.Equal(loaded.Application, cluster.Application), true)
}

func FuzzDecodeClusterAgreesWithTheDecoder(f *testing.F) {
	for _, tables := range []string{
		"[application]\na = 'x' # comment\r\n\"b.c\" = \"\\u00e4\"\n'' = ''\n[genesis]\naccount_count = 1",
		"[application]\na = '''x\r\ny'''\nb = 1\n",
		"[application]\na = 'x'\nb = 'y'\n'a' = 'z'\na = 'z'\n",
		"[application]\na = 'x'\na.b = 'y'\n",
		"[application]\na = 'x'\n[application.a]\n",
		"[application]\na = 'x'\n[application]\nb = 'y'\n",
		"[application]\na = 'x' b = 'y'\n",
		"[application]\na = 'x'\nb = 'y\n",
		"[application]\na = 'x'\n[Application]\na = 'y'\n",
		"[[application]]\na = 'x'\n",
		"application = {a = 'x'}\n",
		"[application]\n[protocol]\nunknown = 'x'\n",
	} {
		f.Add("format_version = 2\n" + tables)
	}
	f.Fuzz(func(t *testing.T, content string) {
		var expected Cluster
		expectedErr := decodeVersionedTOML("path", []byte(content), FormatVersion, &expected)
		actual, err := decodeCluster("path", []byte(content))
		if (err == nil) != (expectedErr == nil) {
			t.Fatalf("the error is %v, expected %v", err, expectedErr)
		}
		if err == nil && (!maps.Equal(actual.Application, expected.Application) || actual.Name != expected.Name) {
			t.Errorf("the cluster is %+v, expected %+v", *actual, expected)
		}
	})
}

func TestErrorAfterParametersNamesItsLine(t *testing.T) {
	_, err := decodeCluster("path", []byte("format_version = 2\n[application]\na = '''x\ny'''\nb = 'x'\nb = 'y'\n"))
	require.ErrorContains(t, err, "path:6: key b is already defined")
}
