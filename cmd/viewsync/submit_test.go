package main

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/checker"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
	"mirova.example/viewsync/payment"
)

func writeTemporaryFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// parseRows returns the rows of CSV text after its header.
func parseRows(t *testing.T, text, expectedHeader string) [][]string {
	t.Helper()
	rows, err := csv.NewReader(strings.NewReader(text)).ReadAll()
	require.NoError(t, err)
	if actual := strings.Join(rows[0], ","); actual != expectedHeader {
		t.Fatalf("header is %q, expected %q", actual, expectedHeader)
	}
	return rows[1:]
}

const (
	outcomeHeader = "id,status,reason,sequence,index,time,repeated"
	paymentHeader = "sequence,index,member,id,debtor,creditor,amount,status,reason,time,debtor_member,creditor_member,reference,purpose," +
		"date,uetr,end_to_end_id,instruction_id,transaction_id,expected_creditor_member,checksum,expires_at,requires_acceptance," + detailHeader
)

// paymentFile is a file of member 0 with what executing it once, in order, must give.
type paymentFile struct {
	path string
	// outcomes holds "id,status,reason" for each row.
	outcomes []string
	// balanceChanges is by account ID.
	balanceChanges map[string]int64
}

// newPaymentFile moves large amounts among few accounts, so that many outcomes depend on the order.
func newPaymentFile(t *testing.T, prefix string, rowCount int, reference string) *paymentFile {
	const memberCount = 4
	random := rand.New(rand.NewPCG(1, uint64(rowCount)))
	file := &paymentFile{balanceChanges: make(map[string]int64)}
	var content strings.Builder
	content.WriteString("id,debtor,creditor,amount,reference\n")
	for row := range rowCount {
		debtor := payment.GenerateAccount(memberCount*random.IntN(50), memberCount).ID
		creditor, amount := payment.GenerateAccount(memberCount*random.IntN(50), memberCount).ID, 1+random.Int64N(payment.GeneratedBalance/2)
		if row%10 == 0 {
			creditor, amount = payment.GenerateAccount(random.IntN(1000), memberCount).ID, 1+random.Int64N(10_000)
		}
		fmt.Fprintf(&content, "%s%d,%s,%s,%d.%02d,%s\n", prefix, row, debtor, creditor, amount/100, amount%100, reference)
		outcome := "rejected,insufficient_funds"
		if amount <= payment.GeneratedBalance+file.balanceChanges[debtor] {
			outcome = "settled,"
			file.balanceChanges[debtor] -= amount
			file.balanceChanges[creditor] += amount
		}
		file.outcomes = append(file.outcomes, fmt.Sprintf("%s%d,%s", prefix, row, outcome))
	}
	file.path = writeTemporaryFile(t, content.String())
	return file
}

// checkExports compares the exports of one replica with the file and with the output of submit.
func (f *paymentFile) checkExports(t *testing.T, directory, submitOutput string) {
	t.Helper()
	outcomes := parseRows(t, submitOutput, outcomeHeader)
	payments := parseRows(t, requireSuccess(t, "export", "payments", "--timeout", "1m", "--dir", directory), paymentHeader)
	if len(outcomes) != len(f.outcomes) || len(payments) != len(f.outcomes) {
		t.Fatalf("%d outcomes and %d ordered payments, expected %d", len(outcomes), len(payments), len(f.outcomes))
	}
	for row, ordered := range payments {
		exported := []string{ordered[3], ordered[7], ordered[8], ordered[0], ordered[1], ordered[9]}
		if strings.Join(exported[:3], ",") != f.outcomes[row] || !slices.Equal(outcomes[row][:len(exported)], exported) {
			t.Fatalf("row %d has outcome %q and was ordered as %q, expected %q", row, outcomes[row], ordered, f.outcomes[row])
		}
	}
	accounts := parseRows(t, requireSuccess(t, "export", "accounts", "--dir", directory), "account,member,balance,member_name,status")
	for _, account := range accounts {
		if expected := strconv.FormatInt(payment.GeneratedBalance+f.balanceChanges[account[0]], 10); account[2] != expected {
			t.Fatalf("account %s has balance %s, expected %s", account[0], account[2], expected)
		}
	}
	if len(accounts) < len(f.balanceChanges) {
		t.Fatalf("%d accounts were exported, expected at least %d", len(accounts), len(f.balanceChanges))
	}
}

// startSubmit returns the output rows of a running submit, which blocks while they are not read.
func startSubmit(t *testing.T, directory, path string) (rows *bufio.Scanner, kill func()) {
	command := newViewsyncCommand(t, "submit", "--timeout", "2m", "--dir", directory, path)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	return bufio.NewScanner(output), startProcess(t, command)
}

func TestFileSettlesOnceThroughKills(t *testing.T) {
	cluster := startClusterWithSeparateGateway(t)
	directory := config.GetReplicaPath(cluster.Directory, 0)
	outboxPath, backupPath := filepath.Join(directory, "data", "gateway"), t.TempDir()
	file := newPaymentFile(t, "row-", 100_000, "Invoice")
	random := rand.New(rand.NewPCG(7, 8))
	var interruptedOutputs []string
	for _, run := range []struct {
		leaderKillRow, gatewayKillRow int
		changeOutbox                  func() error
	}{
		{10_000, 30_000, func() error { return os.CopyFS(backupPath, os.DirFS(outboxPath)) }},
		{0, 50_000, func() error { return os.RemoveAll(outboxPath) }},
		{0, 70_000, func() error {
			return errors.Join(os.RemoveAll(outboxPath), os.CopyFS(outboxPath, os.DirFS(backupPath)))
		}},
	} {
		killGateway := startProcess(t, newViewsyncCommand(t, "gateway", "--dir", directory))
		rows, killSubmit := startSubmit(t, directory, file.path)
		var output strings.Builder
		for row := 1; row <= run.gatewayKillRow; row++ {
			if !rows.Scan() {
				t.Fatalf("submit ended after %d lines", row-1)
			}
			fmt.Fprintln(&output, rows.Text())
			if row == run.leaderKillRow {
				killLeader(t, cluster)
			}
		}
		// The next batch is somewhere between the gateway and the replicas.
		time.Sleep(time.Duration(random.IntN(80)) * time.Millisecond)
		killGateway()
		killSubmit()
		require.NoError(t, run.changeOutbox())
		interruptedOutputs = append(interruptedOutputs, output.String())
	}

	startProcess(t, newViewsyncCommand(t, "gateway", "--dir", directory))
	output := requireSuccess(t, "submit", "--timeout", "2m", "--dir", directory, file.path)
	for run, interrupted := range interruptedOutputs {
		if !strings.HasPrefix(output, strings.ReplaceAll(interrupted, ",false\n", ",true\n")) {
			t.Errorf("the outcomes of interrupted run %d differ from those of the last run", run)
		}
	}
	for _, id := range cluster.ListIDs() {
		if cluster.GetPID(id) == 0 {
			require.NoError(t, cluster.Start(id))
		}
	}
	_, err := cluster.WaitForAgreement(newTestContext(t))
	require.NoError(t, err)
	for _, id := range cluster.ListIDs() {
		file.checkExports(t, config.GetReplicaPath(cluster.Directory, id), output)
	}
	checkWithIndependentLedger(t, cluster)
}

func killLeader(t *testing.T, cluster *localcluster.Cluster) {
	status, err := cluster.WaitForView(newTestContext(t), 1)
	require.NoError(t, err)
	cluster.Kill(status.Leader)
}

// checkWithIndependentLedger stops a cluster in which member 0 and otherPayers have paid.
func checkWithIndependentLedger(t *testing.T, cluster *localcluster.Cluster, otherPayers ...int) *checker.LedgerState {
	state := &checker.LedgerState{}
	require.NoError(t, cluster.Stop(cluster.ListIDs()...))
	path := config.GetReplicaPath(cluster.Directory, 0)
	digest, err := checker.NewLogDigestFile(t.Context(), path)
	require.NoError(t, err)
	_, violations, err := checker.CheckReplica(t.Context(), path, checker.Input{ReferenceDigest: digest.Log, UnrecordedMembers: append(otherPayers, 0), Output: state})
	if err != nil || len(violations) > 0 {
		t.Errorf("the checker returned violations %v and error %v", violations, err)
	}
	return state
}

func TestSubmitOfSpreadsheetAndInvalidFiles(t *testing.T) {
	cluster := startCluster(t, 4)
	directory := config.GetReplicaPath(cluster.Directory, 0)
	const header, accounts = "\ufeffAmount;ID;Debtor;Creditor;Reference\r\n", ";ZZ66 0000 0000 0000 0000 00;ZZ39000000000000000001;"
	valid := header + "12,50;=1+1" + accounts + "first\r\n;;;;\r\n0;zero" + accounts + "\r\n"

	requireFailure(t, "line 5: amount", "submit", "--dir", directory, writeTemporaryFile(t, valid+"12,5,0;late"+accounts+"\r\n"))
	requireFailure(t, "--decimal-separator", "submit", "--dir", directory, "--decimal-separator", "x", writeTemporaryFile(t, valid))
	existing := writeTemporaryFile(t, "kept")
	requireFailure(t, "not overwritten", "submit", "--dir", directory, "--status-report", existing, writeTemporaryFile(t, valid))
	if rows := parseRows(t, requireSuccess(t, "export", "payments", "--dir", directory), paymentHeader); len(rows) > 0 {
		t.Fatalf("the refused files ordered %q", rows)
	}

	reportPath := filepath.Join(t.TempDir(), "report.xml")
	result := runViewsync(t, "submit", "--dir", directory, "--status-report", reportPath, writeTemporaryFile(t, valid+"1;zero"+accounts+"\r\n"))
	require.Equal(t, result.exitCode, 1)
	requireContains(t, result.stdout, "\n'=1+1,settled,,", "\nzero,rejected,invalid_amount,", "\nzero,unknown,duplicate_id,,,,false\n")
	report, err := os.ReadFile(reportPath)
	require.NoError(t, err)
	requireContains(t, string(report), "ACSC", "AM12", "AM05", "</Document>")
	_, err = cluster.WaitForAgreement(newTestContext(t))
	require.NoError(t, err)
	requireContains(t, requireSuccess(t, "export", "payments", "--dir", directory),
		",0,'=1+1,ZZ66000000000000000000,ZZ39000000000000000001,12.50,settled,,20")

	receipt := requireSuccess(t, "receipt", "get", "--dir", directory, "=1+1")
	requireFailure(t, "not_found", "receipt", "get", "--dir", directory, "absent")
	clusterFile, err := os.ReadFile(filepath.Join(directory, config.ClusterFileName))
	require.NoError(t, err)
	require.NoError(t, cluster.Stop(cluster.ListIDs()...))
	clusterPath := writeTemporaryFile(t, string(clusterFile))
	requireContains(t, requireSuccess(t, "receipt", "verify", "--cluster", clusterPath, writeTemporaryFile(t, receipt)), "Valid: 2 replicas", "12.50 EUR")
	requireFailure(t, "do not attest", "receipt", "verify", "--cluster", clusterPath, writeTemporaryFile(t, strings.Replace(receipt, "12.50", "92.50", 1)))

	requireFailure(t, "running the command again", "submit", "--dir", directory, "--timeout", "300ms", writeTemporaryFile(t, valid))
	requireFailure(t, "not running", "export", "accounts", "--dir", directory, "--timeout", "300ms")
	requireFailure(t, "expected accounts or payments", "export", "ledger", "--dir", directory)
}

// The GC percentage is global, so this test is not parallel.
func TestSubmitLimitsTheGrowthOfItsHeap(t *testing.T) {
	previousPercent := debug.SetGCPercent(100)
	command := newSubmitCommand()
	command.SilenceErrors, command.SilenceUsage = true, true
	command.SetArgs([]string{"--dir", t.TempDir(), "--timeout=0", "payments.csv"})
	err := command.ExecuteContext(t.Context())
	require.Equal(t, debug.SetGCPercent(previousPercent), 50)
	require.ErrorContains(t, err, "--timeout is 0s")
}
