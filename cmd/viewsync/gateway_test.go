package main

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/bench"
	"mirova.example/viewsync/internal/tools/localcluster"
	"mirova.example/viewsync/payment"
)

// startProcess returns a function that sends SIGKILL and waits for the exit.
func startProcess(t *testing.T, command *exec.Cmd) (kill func()) {
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	kill = sync.OnceFunc(func() {
		// Both fail for a process that has exited or was killed.
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	t.Cleanup(kill)
	return kill
}

// startClusterWithSeparateGateway starts 4 replicas, of which replica 0 runs no gateway.
func startClusterWithSeparateGateway(t *testing.T) *localcluster.Cluster {
	return startClusterWithoutGateways(t, newTestInitOptions(4), 0)
}

// startClusterWithoutGateways starts a cluster in which the replicas in ids run no gateway.
func startClusterWithoutGateways(t *testing.T, options config.InitOptions, ids ...int) *localcluster.Cluster {
	cluster := createClusterWithOptions(t, options, 0)
	for _, id := range ids {
		settingsPath := filepath.Join(config.GetReplicaPath(cluster.Directory, id), config.SettingsFileName)
		require.NoError(t, os.WriteFile(settingsPath, []byte("[gateway]\ndisabled = true\n"), 0o600))
	}
	require.NoError(t, cluster.Start(cluster.ListIDs()...))
	_, err := cluster.WaitForView(newTestContext(t), 1)
	require.NoError(t, err)
	return cluster
}

func openGatewayClient(t testing.TB, cluster *localcluster.Cluster, member int) *api.Client {
	_, gateway, err := (&gatewayOptions{directoryPath: config.GetReplicaPath(cluster.Directory, member)}).openGateway()
	require.NoError(t, err)
	t.Cleanup(gateway.Close)
	return gateway
}

// openStream follows the payments from the first block through the gateway of member 0.
func openStream(t *testing.T, cluster *localcluster.Cluster) *jsontext.Decoder {
	return openDirectoryStream(t, config.GetReplicaPath(cluster.Directory, 0))
}

func openDirectoryStream(t *testing.T, path string) *jsontext.Decoder {
	directory, err := config.LoadDirectory(path)
	require.NoError(t, err)
	token, err := directory.ReadGatewayToken()
	require.NoError(t, err)
	request, err := http.NewRequestWithContext(newTestContext(t), http.MethodGet,
		"http://"+directory.Self.GatewayAddress+"/v1/stream?follow=true&timeout_ms=60000", nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request) //nolint:bodyclose // The end of the test's context closes it.
	require.NoError(t, err)
	return jsontext.NewDecoder(response.Body)
}

func requireStreamedOutcomes(t *testing.T, stream *jsontext.Decoder, outcomes [][]string) {
	t.Helper()
	for _, expected := range outcomes {
		event := api.StreamEvent{Type: api.EventProgress}
		for event.Type == api.EventProgress {
			require.NoError(t, json.UnmarshalDecode(stream, &event))
		}
		if event.Type != api.EventPayment ||
			fmt.Sprint([]any{event.ID, event.Status, event.Reason, event.Sequence, event.Index}) != fmt.Sprint(expected[:5]) {
			t.Fatalf("the stream has %+v %+v, expected %q", event, event.OrderedPayment, expected)
		}
	}
}

// longestReference makes 60,000 payments larger than a log segment, and than what a replica replays.
var longestReference = strings.Repeat("𝄞", payment.MaxReferenceLength)

func TestGatewayOutlivesItsReplicaAndStreamsWithoutGaps(t *testing.T) {
	cluster := startClusterWithSeparateGateway(t)
	directory := config.GetReplicaPath(cluster.Directory, 0)
	startProcess(t, newViewsyncCommand(t, "gateway", "--dir", directory))
	var outcomes [][]string
	submitFile := func(prefix string, rowCount int) {
		output := requireSuccess(t, "submit", "--timeout", "2m", "--dir", directory, newPaymentFile(t, prefix, rowCount, longestReference).path)
		outcomes = append(outcomes, parseRows(t, output, outcomeHeader)...)
	}
	submitFile("before-", 100)
	earlyStream := openStream(t, cluster)

	cluster.Kill(0)
	submitFile("down-", 60_000)
	requireSuccess(t, "receipt", "get", "--dir", directory, "down-7")
	require.NoError(t, os.RemoveAll(filepath.Join(directory, config.DataDirectoryName, "store")))
	require.NoError(t, cluster.Start(0))
	lateStream := openStream(t, cluster)
	submitFile("rejoining-", 1000)
	requireStreamedOutcomes(t, earlyStream, outcomes)
	requireStreamedOutcomes(t, lateStream, outcomes)

	_, err := cluster.WaitForAgreement(newTestContext(t))
	require.NoError(t, err)
	if sample := cluster.GetSamples(t.Context(), []int{0})[0]; sample.StateTransfers == 0 {
		t.Errorf("replica 0 rejoined without a snapshot: %s", &sample)
	}
}

func TestLostOutboxIsRebuiltAfterPruning(t *testing.T) {
	cluster := startCluster(t, 4)
	directory := config.GetReplicaPath(cluster.Directory, 0)
	oldFile := newPaymentFile(t, "old-", 100, "")
	expected := requireSuccess(t, "submit", "--dir", directory, oldFile.path)
	requireSuccess(t, "submit", "--timeout", "2m", "--dir", directory, newPaymentFile(t, "new-", 70_000, longestReference).path)
	_, err := cluster.WaitForAgreement(newTestContext(t))
	require.NoError(t, err)
	require.NoError(t, cluster.Stop(cluster.ListIDs()...))
	offlinePath := t.TempDir()
	for _, id := range cluster.ListIDs() {
		path := config.GetReplicaPath(cluster.Directory, id)
		requireSuccess(t, "archive", "--dir", path)
		requireSuccess(t, "prune", "--dir", path, "--keep-gib", "0")
		require.NoError(t, os.Rename(filepath.Join(path, "archive"), filepath.Join(offlinePath, strconv.Itoa(id))))
	}
	require.NoError(t, os.RemoveAll(filepath.Join(directory, config.DataDirectoryName, "gateway")))
	require.NoError(t, cluster.Start(cluster.ListIDs()...))
	requireFailure(t, "running the command again", "submit", "--timeout", "5s", "--dir", directory, oldFile.path)

	archivePath := filepath.Join(config.GetReplicaPath(cluster.Directory, 2), "archive")
	require.NoError(t, os.RemoveAll(archivePath)) // The replica has created an empty archive.
	require.NoError(t, os.Rename(filepath.Join(offlinePath, "2"), archivePath))
	expected = strings.ReplaceAll(expected, ",false", ",true") // Every row is a repeat.
	if actual := requireSuccess(t, "submit", "--timeout", "2m", "--dir", directory, oldFile.path); actual != expected {
		t.Errorf("the old file has outcomes %s, expected %s", actual, expected)
	}
}

// The payments of the other member must be ordered among those of the file, not after them.
func TestLargeFileDoesNotStarveSinglePayments(t *testing.T) {
	cluster := startCluster(t, 4)
	const rowCount = 100_000
	rows, _ := startSubmit(t, config.GetReplicaPath(cluster.Directory, 0), newPaymentFile(t, "row-", rowCount, "Invoice").path)
	var lines []string
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		for rows.Scan() {
			lines = append(lines, rows.Text())
		}
	}()
	other := openGatewayClient(t, cluster, 1)
	single := api.Payment{Debtor: payment.GenerateAccount(1, 4).ID, Creditor: payment.GenerateAccount(2, 4).ID, Amount: "0.01"}
	var sequences []uint64
	for isFinished := false; !isFinished; {
		single.ID = strconv.Itoa(len(sequences))
		outcome, err := other.SubmitPayment(t.Context(), single)
		require.NoError(t, err)
		sequences = append(sequences, uint64(outcome.Sequence))
		select {
		case <-finished:
			isFinished = true
		default:
		}
	}
	outcomes := parseRows(t, strings.Join(lines, "\n"), outcomeHeader)
	if len(outcomes) != rowCount {
		t.Fatalf("submit printed %d outcomes, expected %d", len(outcomes), rowCount)
	}
	for start := 0; start < rowCount; start += rowCount / 5 {
		first, firstError := strconv.ParseUint(outcomes[start][3], 10, 64)
		last, lastError := strconv.ParseUint(outcomes[start+rowCount/5-1][3], 10, 64)
		require.NoError(t, errors.Join(firstError, lastError))
		if !slices.ContainsFunc(sequences, func(sequence uint64) bool { return sequence >= first && sequence <= last }) {
			t.Errorf("no single payment was ordered in blocks %d to %d, which hold a fifth of the file", first, last)
		}
	}
}

func TestBenchDrivesGateways(t *testing.T) {
	cluster := startCluster(t, 4)
	offeredCount := int64(0)
	for _, mode := range [][]string{{"1"}, {"20"}, {"1", "--stream"}, {"20", "--stream"}} {
		var result bench.Counts
		arguments := []string{"bench", "--dir", cluster.Directory, "--gateways", "--rate", "500", "--duration", "1s", "--json", "--request-size"}
		output := requireSuccess(t, append(arguments, mode...)...)
		require.NoError(t, json.Unmarshal([]byte(output), &result))
		if offeredCount += result.Offered; result.Offered == 0 || result.Saved != result.Offered {
			t.Errorf("bench printed %s, expected every payment to be saved", output)
		}
	}
	_, err := cluster.WaitForAgreement(newTestContext(t))
	require.NoError(t, err)
	payments := parseRows(t, requireSuccess(t, "export", "payments", "--dir", config.GetReplicaPath(cluster.Directory, 0)), paymentHeader)
	require.Equal(t, int64(len(payments)), offeredCount)
	dateColumn := slices.Index(strings.Split(paymentHeader, ","), "date")
	for _, row := range payments {
		_, err := time.Parse(time.DateOnly, row[dateColumn])
		require.NoError(t, err)
	}
	member, err := strconv.Atoi(payments[0][2])
	require.NoError(t, err)
	require.NoError(t, openGatewayClient(t, cluster, member).Call(t.Context(), http.MethodGet, api.GetPaymentPath(payments[0][3]), nil, nil))
}
