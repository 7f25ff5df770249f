package clientrecord

import (
	"context"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

var (
	seedFlag      = flag.Uint64("seed", 1, "first seed")
	seedCountFlag = flag.Uint64("seed-count", 1, "number of consecutive seeds")
	durationFlag  = flag.Duration("duration", 6*time.Second, "length of the fault phase of each run")
	clientsFlag   = flag.Int("clients", 12, "number of HTTP clients of each kind")
	binaryFlag    = flag.String("binary", "", "absolute path of the viewsync to test (default: a build of this checkout)")
	recordFlag    = flag.String("record", "", "absolute path of a saved record for TestSavedRecord")
)

// buildDirectory receives the result of buildBinary.
var buildDirectory string

func TestMain(m *testing.M) {
	var err error
	buildDirectory, err = os.MkdirTemp("", "clientrecord-build-")
	if err != nil {
		panic(err)
	}
	m.Run()
	if err := os.RemoveAll(buildDirectory); err != nil {
		panic(err)
	}
}

var buildBinary = sync.OnceValue(func() error {
	_, err := runProgram(context.Background(), "go", "build", "-o", buildDirectory, "mirova.example/viewsync/cmd/viewsync")
	return err
})

func getBinary(t *testing.T) string {
	if *binaryFlag != "" {
		return *binaryFlag
	}
	require.NoError(t, buildBinary())
	return filepath.Join(buildDirectory, "viewsync")
}

func getReleaseBinary(t *testing.T) string {
	binary := os.Getenv("VIEWSYNC_RELEASE_BINARY")
	if binary == "" {
		t.Skip("VIEWSYNC_RELEASE_BINARY is not set; see scripts/build-commit")
	}
	return binary
}

func listHTTPClients() []ClientKind {
	return slices.Repeat([]ClientKind{PlainClient, RedirectClient, FenceClient}, *clientsFlag)
}

// runSeeds calls checkRecord with the record of each seed. A failed run keeps its record and logs.
func runSeeds(t *testing.T, options Options, checkRecord func(*testing.T, *Record)) {
	t.Parallel()
	testName := t.Name()
	options.Binary = getBinary(t)
	options.Duration = *durationFlag
	for offset := range *seedCountFlag {
		options.Seed = *seedFlag + offset
		t.Run(fmt.Sprint("seed-", options.Seed), func(t *testing.T) {
			options.Directory = createRunDirectory(t, testName, &options)
			record, err := Run(t.Context(), options)
			t.Cleanup(func() {
				if t.Failed() {
					require.NoError(t, record.Save(filepath.Join(options.Directory, "record.json")))
					t.Logf("faults: %v", record.Faults)
				}
			})
			require.NoError(t, err)
			checkRecord(t, record)
		})
	}
}

// checkPromises fails the test with the first violation of each promise.
func checkPromises(t *testing.T, record *Record) Result {
	result := Check(record)
	t.Logf("%d exchanges, %d payments, %d faults, protocol version %d; known issues: %v; cases: %v",
		len(record.Exchanges), len(record.History), len(record.Faults), record.ProtocolVersion, result.KnownIssueCounts, result.CaseCounts)
	for promise, messages := range result.Violations {
		t.Errorf("%d violations of %s; the first: %s", len(messages), promise, messages[0])
	}
	return result
}

// Release v0.4.0 executes a request without a fencing token that a proxy has held until after a 404.
func TestCheckFindsLateCopiesAtReleasedGateways(t *testing.T) {
	options := Options{
		ReleaseBinary: getReleaseBinary(t),
		Builds:        Builds{ReleasedReplicaCount: replicaCount, ReleasedGatewayCount: gatewayCount},
		Clients:       append(listHTTPClients(), slices.Repeat([]ClientKind{LateCopyClient}, (*clientsFlag+1)/2)...),
	}
	runSeeds(t, options, func(t *testing.T, record *Record) {
		record.UpgradeTime = 0
		violationCount := len(Check(record).Violations[PromiseFinalAbsence])
		t.Logf("%d violations of %s", violationCount, PromiseFinalAbsence)
		require.Equal(t, violationCount > 0, true)
	})
}

func TestSavedRecord(t *testing.T) {
	if *recordFlag == "" {
		t.Skip("-record is not set")
	}
	record, err := LoadRecord(*recordFlag)
	require.NoError(t, err)
	checkPromises(t, record)
}
