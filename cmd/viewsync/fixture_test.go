package main

import (
	"archive/zip"
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
)

var (
	fixtureName   = flag.String("write-fixtures", "", "write testdata/clusters/`NAME`-*.zip")
	fixtureBinary = flag.String("fixture-binary", os.Args[0], "the viewsync binary that -write-fixtures runs")
)

// fixtureFile is a payment file in the directory "files" of a cluster fixture.
type fixtureFile struct {
	name   string
	member int
}

var (
	// filesBeforeOutage were saved by all replicas, and filesDuringOutage without staleMember. The
	// fixture holds the outcomes of each in NAME.outcomes, and a receipt of its first payment in NAME.receipt.
	filesBeforeOutage = []fixtureFile{{"a.csv", 0}, {"b.xml", 0}, {"c.csv", staleMember}}
	filesDuringOutage = []fixtureFile{{"d.csv", 1}, {"e.csv", 0}, {"f.xml", 2}}
	// filesInFlight were submitted and not committed when the replicas were killed.
	filesInFlight = []fixtureFile{{"g.csv", 0}, {"h.xml", 1}, {"i.xml", 2}}
)

const staleMember = 3

// fixtureAccounts holds one account of each member, by kind of cluster.
var fixtureAccounts = map[string][]string{
	"accounts": {"DE89370400440532013000", "FR1420041010050500013M02606", "GB29NWBK60161331926819", "nostro-3"},
	"trial":    {"ZZ66000000000000000000", "ZZ39000000000000000001", "ZZ12000000000000000002", "ZZ82000000000000000003"},
}

func (f fixtureFile) getPath(root string) string { return filepath.Join(root, "files", f.name) }

func (f fixtureFile) getSubmitArguments(root string) []string {
	return []string{"submit", "--dir", config.GetReplicaPath(root, f.member), f.getPath(root)}
}

func (f fixtureFile) getReceiptArguments(root string) []string {
	return []string{"receipt", "get", "--dir", config.GetReplicaPath(root, f.member), f.name + "-0"}
}

// formatContent returns a CSV file with one rejected row, or a pacs.008 file with every identifier.
// It has no date, because a dated payment leaves the duplicate window as the fixture ages.
func (f fixtureFile) formatContent(accounts []string) []byte {
	debtor, creditor := accounts[f.member], accounts[(f.member+1)%len(accounts)]
	if filepath.Ext(f.name) == ".xml" {
		return fmt.Appendf(nil, `<Document><FIToFICstmrCdtTrf><GrpHdr><MsgId>%[1]s</MsgId><NbOfTxs>1</NbOfTxs></GrpHdr>
<CdtTrfTxInf><PmtId><InstrId>i-1</InstrId><EndToEndId>e-1</EndToEndId><TxId>%[1]s-0</TxId>
<UETR>8a562c67-ca16-48ba-b074-65581be6f0%[4]x</UETR></PmtId><IntrBkSttlmAmt Ccy="EUR">7.00</IntrBkSttlmAmt>
<DbtrAcct><Id><Othr><Id>%[2]s</Id></Othr></Id></DbtrAcct><CdtrAcct><Id><Othr><Id>%[3]s</Id></Othr></Id></CdtrAcct>
</CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`, f.name, debtor, creditor, f.name[0])
	}
	content := []byte("id,debtor,creditor,amount,reference\n")
	reference := longestReference // Only the first row has one, because an encrypted reference does not compress.
	for index := range 300 {
		content = fmt.Appendf(content, "%s-%d,%s,%s,%d.00,%s\n", f.name, index, debtor, creditor, f.member+1, reference)
		reference = ""
	}
	return fmt.Appendf(content, "%s-rejected,%s,%s,99999999.00,\n", f.name, debtor, creditor)
}

func TestWriteClusterFixtures(t *testing.T) {
	if *fixtureName == "" {
		t.Skip("requires -write-fixtures")
	}
	for kind := range fixtureAccounts {
		t.Run(kind, func(t *testing.T) { writeClusterFixture(t, kind) })
	}
}

// createFixtureCluster initializes a cluster of fixtureBinary, writes its payment files and starts it.
func createFixtureCluster(t *testing.T, kind string) *localcluster.Cluster {
	root := filepath.Join(t.TempDir(), "cluster")
	accountsFlag := "--account-count=100"
	if kind == "accounts" {
		rows := []byte("account,member,balance\n")
		for member, account := range fixtureAccounts[kind] {
			rows = fmt.Appendf(rows, "%s,%d,1000000\n", account, member)
		}
		accountsFlag = "--accounts=" + writeTemporaryFile(t, string(rows))
	}
	runProgram(t, *fixtureBinary, "init", "--dir", root, "--replicas=4", accountsFlag, "--checkpoint-bytes=16384",
		"--base-port", strconv.Itoa(reserveBasePort(t, 4)))
	require.NoError(t, os.Mkdir(filepath.Join(root, "files"), 0o700))
	for _, files := range [][]fixtureFile{filesBeforeOutage, filesDuringOutage, filesInFlight} {
		for _, file := range files {
			require.NoError(t, os.WriteFile(file.getPath(root), file.formatContent(fixtureAccounts[kind]), 0o600))
		}
	}
	cluster := openCluster(t, root, localcluster.NewReplicaCommand(*fixtureBinary))
	startAllReplicas(t, cluster)
	require.NoError(t, cluster.Stop(cluster.ListIDs()...))
	for _, id := range cluster.ListIDs() { // Only a full segment can be deleted.
		require.NoError(t, os.Truncate(filepath.Join(config.GetReplicaPath(root, id), "data/store/log/0000000002.log"), 32<<10))
	}
	startAllReplicas(t, cluster)
	return cluster
}

func writeClusterFixture(t *testing.T, kind string) {
	cluster := createFixtureCluster(t, kind)
	root := cluster.Directory
	getOutput := func(arguments ...string) []byte {
		command := exec.CommandContext(newTestContext(t), *fixtureBinary, arguments...)
		command.Stderr = t.Output()
		output, err := command.Output()
		require.NoError(t, err)
		return output
	}
	saveFiles := func(files []fixtureFile) localcluster.Status {
		for _, file := range files {
			require.NoError(t, os.WriteFile(file.getPath(root)+".outcomes", getOutput(file.getSubmitArguments(root)...), 0o600))
			require.NoError(t, os.WriteFile(file.getPath(root)+".receipt", getOutput(file.getReceiptArguments(root)...), 0o600))
		}
		status, err := cluster.WaitForAgreement(newTestContext(t))
		require.NoError(t, err)
		return status
	}
	saveFiles(filesBeforeOutage)
	runAsMember := func(member int, line string) []byte {
		return getOutput(append(strings.Fields(line), "--dir", config.GetReplicaPath(root, member))...)
	}
	// These add an index of incoming payments, an account status, a settlement account, and a decided and an open proposal.
	runAsMember(1, "return --id return-1 --original-id a.csv-1 --payer 0 0.50")
	runAsMember(2, "accounts open blocked-2")
	runAsMember(2, "accounts block blocked-2")
	if kind == "accounts" {
		runAsMember(2, "bank-codes map GBNWBK "+fixtureAccounts[kind][2])
	}
	for member := range 4 {
		runAsMember(member, "members propose motion settlement-agent 1")
	}
	cluster.Kill(staleMember)
	status := saveFiles(filesDuringOutage)
	date := time.Now().UTC().Format(time.DateOnly)
	for member := range staleMember {
		path := filepath.Join(root, "files", fmt.Sprintf("%d.%s.statement", member, date))
		require.NoError(t, os.WriteFile(path, runAsMember(member, "statement --date current"), 0o600))
	}
	for id := range staleMember {
		path := config.GetReplicaPath(root, id)
		require.WaitUntil(t, testTimeout, "the replica has pruned", func() bool {
			getOutput("archive", "--dir", path)
			t.Logf("%s", getOutput("prune", "--dir", path, "--keep-gib=0"))
			_, err := os.Stat(filepath.Join(path, "data/store/pruned"))
			return err == nil
		})
	}

	// Without a quorum, the leader and one follower store proposals that cannot commit.
	cluster.Pause((status.Leader + 1) % staleMember)
	var killSubmits []func()
	for _, file := range filesInFlight {
		killSubmits = append(killSubmits, startProcess(t, exec.CommandContext(t.Context(), *fixtureBinary, file.getSubmitArguments(root)...)))
	}
	time.Sleep(time.Second)
	for _, kill := range killSubmits {
		kill()
	}
	cluster.Kill(cluster.ListIDs()...)
	for _, id := range cluster.ListIDs() {
		require.NoError(t, os.Remove(cluster.GetLogPath(id)))
	}
	var fixture bytes.Buffer
	writer := zip.NewWriter(&fixture)
	require.NoError(t, writer.AddFS(os.DirFS(root)))

	// The expected balances are those that the same binary reaches from that state.
	startAllReplicas(t, cluster)
	saveFiles(filesInFlight)
	balances, err := writer.Create("files/balances.csv")
	require.NoError(t, err)
	_, err = balances.Write(getOutput("export", "accounts", "--dir", config.GetReplicaPath(root, 0)))
	require.NoError(t, errors.Join(err, writer.Close()))
	require.NoError(t, os.WriteFile(fmt.Sprintf("testdata/clusters/%s-%s.zip", *fixtureName, kind), fixture.Bytes(), 0o600))
}

func openCluster(t testing.TB, root string, command localcluster.Command) *localcluster.Cluster {
	cluster, err := localcluster.Open(root, localcluster.Options{Command: command})
	require.NoError(t, err)
	t.Cleanup(func() {
		checkReplicaExits(t, cluster)
		cluster.Close()
	})
	return cluster
}

func startAllReplicas(t testing.TB, cluster *localcluster.Cluster) {
	t.Helper()
	require.NoError(t, cluster.Start(cluster.ListIDs()...))
	_, err := cluster.WaitForView(newTestContext(t), 1)
	require.NoError(t, err)
}

// writeSparseFile turns trailing zeros, such as the preallocated end of a segment, into a hole.
func writeSparseFile(t *testing.T, path string, content []byte) {
	require.NoError(t, errors.Join(os.WriteFile(path, bytes.TrimRight(content, "\x00"), 0o600), os.Truncate(path, int64(len(content)))))
}

// extractClusterFixture unpacks a fixture for this build, with free ports, and starts nothing.
func extractClusterFixture(t *testing.T, path string) *localcluster.Cluster {
	fixture, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer fixture.Close()
	addressPattern := regexp.MustCompile(`127\.0\.0\.1:\d+`)
	parsePort := func(address []byte) int {
		port, err := strconv.Atoi(strings.TrimPrefix(string(address), "127.0.0.1:"))
		require.NoError(t, err)
		return port
	}
	clusterFile, err := fs.ReadFile(fixture, "cluster.toml")
	require.NoError(t, err)
	root, portOffset := t.TempDir(), reserveBasePort(t, 4)-parsePort(addressPattern.Find(clusterFile))
	for _, file := range fixture.File {
		target := filepath.Join(root, file.Name)
		if file.Mode().IsDir() {
			require.NoError(t, os.Mkdir(target, 0o700))
			continue
		}
		content, err := fs.ReadFile(fixture, file.Name)
		require.NoError(t, err)
		if filepath.Ext(target) == ".toml" {
			content = addressPattern.ReplaceAllFunc(content, func(address []byte) []byte {
				return fmt.Appendf(nil, "127.0.0.1:%d", parsePort(address)+portOffset)
			})
		}
		writeSparseFile(t, target, content)
	}
	command, err := getOwnReplicaCommand()
	require.NoError(t, err)
	return openCluster(t, root, command)
}
