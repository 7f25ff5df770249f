package main

import (
	"archive/zip"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/node"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/audit"
)

const (
	// fixturePath is a stopped, archived and pruned replica directory without its secrets.
	fixturePath         = "testdata/format-1.zip"
	fixturePaymentCount = 3000
)

func verifyFromFirstBlock(t *testing.T, path string, flags ...string) audit.Report {
	t.Helper()
	var report audit.Report
	output := requireSuccess(t, append([]string{"verify", "--json", "--dir", path}, flags...)...)
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	if report.ExecutedBlockCount != uint64(report.LastSequence) {
		t.Fatalf("report is %+v, expected every block to be executed", report)
	}
	return report
}

func requireVerified(t *testing.T, path string, instructionCount uint64, flags ...string) {
	t.Helper()
	require.Equal(t, verifyFromFirstBlock(t, path, flags...).InstructionCount, instructionCount)
}

func TestArchivePruneAndVerify(t *testing.T) {
	cluster := startCluster(t, 4)
	path := config.GetReplicaPath(cluster.Directory, 0)
	// Less free space in the segment makes the replica start another one and write the index.
	require.NoError(t, cluster.Stop(0))
	require.NoError(t, os.Truncate(filepath.Join(loadTestDirectory(t, path).GetStorePath(), "log", "0000000002.log"), 1<<20))
	require.NoError(t, cluster.Start(0))
	_, err := cluster.WaitForAgreement(newTestContext(t))
	require.NoError(t, err)
	for _, prefix := range []string{"a-", "b-", "c-"} { // Each file crosses a checkpoint.
		requireSuccess(t, "submit", "--dir", path, newPaymentFile(t, prefix, fixturePaymentCount/3, longestReference).path)
	}
	status, err := cluster.WaitForAgreement(newTestContext(t))
	require.NoError(t, err)
	expectedAccounts := requireSuccess(t, "export", "accounts", "--dir", path)
	requireFailure(t, "stop the replica first", "verify", "--dir", path)
	requireFailure(t, "only archived history can be pruned", "prune", "--dir", path)
	require.WaitUntil(t, testTimeout, "a checkpoint allows pruning", func() bool {
		store, _, err := storage.OpenReadOnly(storage.NewDirectory(loadTestDirectory(t, path).GetStorePath()),
			storage.Identity{ClusterID: cluster.Config.ToProtocol().ClusterID})
		return err == nil && store.PruneLimit() > 0
	})
	requireContains(t, requireSuccess(t, "archive", "--dir", path), ".archive")
	requireSuccess(t, "prune", "--dir", path, "--keep-gib", "0")
	require.NoError(t, cluster.Stop(cluster.ListIDs()...))
	requireSuccess(t, "archive", "--dir", path)
	requireVerified(t, path, status.ExecutedInstructions, "--archive-only")
	requireVerified(t, path, status.ExecutedInstructions)
	require.NoError(t, os.RemoveAll(filepath.Join(path, "archive")))
	requireContains(t, requireSuccess(t, "verify", "--dir", path), "Not verified: blocks 1 to")
	requireFailure(t, "archive files are absent", "export", "payments", "--offline", "--dir", path)
	if actual := requireSuccess(t, "export", "accounts", "--offline", "--dir", path); actual != expectedAccounts {
		t.Error("the accounts of the pruned replica differ from those that it exported while running")
	}
}

func TestOfflineExportEqualsOnlineExport(t *testing.T) {
	cluster := startCluster(t, 4)
	path := config.GetReplicaPath(cluster.Directory, 0)
	var outcomes [][]string
	for _, prefix := range []string{"a-", "b-"} {
		outcomes = parseRows(t, requireSuccess(t, "submit", "--dir", path, newPaymentFile(t, prefix, 1000, longestReference).path), outcomeHeader)
	}
	_, err := cluster.WaitForAgreement(newTestContext(t))
	require.NoError(t, err)
	commands := [][]string{
		{"export", "--dir", path, "accounts"},
		{"export", "--dir", path, "payments"},
		{"export", "--dir", path, "payments", "--from-sequence", outcomes[0][3]},
		{"export", "--dir", path, "payments", "--from-sequence", "1000000"},
	}
	var expected []string
	for _, arguments := range commands {
		expected = append(expected, requireSuccess(t, arguments...))
	}
	requireFailure(t, "stop the replica first", "export", "--dir", path, "accounts", "--offline")
	require.NoError(t, cluster.Stop(cluster.ListIDs()...))
	for index, arguments := range commands {
		if actual := requireSuccess(t, append(arguments, "--offline")...); actual != expected[index] {
			t.Errorf("%q prints %d bytes with --offline that differ from the %d bytes without", arguments, len(actual), len(expected[index]))
		}
	}
}

func loadTestDirectory(t *testing.T, path string) *config.Directory {
	directory, err := config.LoadDirectory(path)
	require.NoError(t, err)
	return directory
}

// openingEnvironment lets a node load its state. It has no timers and no peers.
type openingEnvironment struct {
	environment.Environment
	callbacks []func()
}

func (*openingEnvironment) Now() time.Duration                               { return 1 }
func (*openingEnvironment) NewNonce() protocol.Nonce                         { return protocol.Nonce{1} }
func (*openingEnvironment) EnterEpoch(*protocol.Epochs)                      {}
func (*openingEnvironment) ReadWallClock() protocol.Timestamp                { return 1 }
func (*openingEnvironment) ReadBootClock() time.Duration                     { return 1 }
func (*openingEnvironment) After(time.Duration, func())                      {}
func (*openingEnvironment) Send(protocol.MemberID, protocol.Message)         {}
func (*openingEnvironment) Broadcast(protocol.Message, ...protocol.MemberID) {}

func (e *openingEnvironment) Submit(_ environment.Queue, work, done func()) {
	e.callbacks = append(e.callbacks, work, done)
}

func (e *openingEnvironment) runTasks() {
	for ; len(e.callbacks) > 0; e.callbacks = e.callbacks[1:] {
		e.callbacks[0]()
	}
}

func TestFormatVersion1StillOpens(t *testing.T) {
	fixture, err := zip.OpenReader(fixturePath)
	require.NoError(t, err)
	defer fixture.Close()
	path := t.TempDir()
	require.NoError(t, os.CopyFS(path, fixture))
	requireVerified(t, path, fixturePaymentCount)
	requireVerified(t, path, fixturePaymentCount, "--archive-only")

	directory := loadTestDirectory(t, path)
	ledger, err := ledgerconfig.NewLedger(directory)
	require.NoError(t, err)
	opening := &openingEnvironment{}
	opened, err := node.Open(node.Config{
		Committee:  directory.Cluster.ToProtocol(),
		FindSigner: func(signing.PublicKey) signing.Signer { return signing.NewPrivateKey([32]byte{}) }, Environment: opening,
		FileSystem: storage.NewDirectory(directory.GetStorePath()), Application: ledger,
		Tuning: directory.Settings.Tuning, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	})
	require.NoError(t, err)
	defer opened.Close()
	opening.runTasks()
	if status := opened.GetStatus(); status.ExecutedInstructions != fixturePaymentCount || status.View == 0 {
		t.Fatalf("status is %+v, expected an installed view and %d executed instructions", status, fixturePaymentCount)
	}
}
