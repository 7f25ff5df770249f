package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
)

func TestAssembleKeepsExportedAccountsWithTheirFirms(t *testing.T) {
	t.Parallel()
	const export = "account,member,balance,member_name\nDE89370400440532013000,2,1250,Bank 2\nB2,2,50,Bank 2\nA3,3,7,Bank 3\n"
	_, previous := formCluster(t, 5, export)
	listArguments := func(firms ...int) []string {
		arguments := []string{"setup", "assemble", "--accounts", writeTemporaryFile(t, export), "--output", filepath.Join(t.TempDir(), "cluster.toml")}
		for _, firm := range firms {
			arguments = append(arguments, filepath.Join(previous, fmt.Sprintf("bank-%d.toml", firm)))
		}
		return arguments
	}
	requireFailure(t, `"Bank 2" is member 1`, listArguments(0, 2, 3, 4)...)
	requireFailure(t, `"Bank 3" is not a member`, listArguments(0, 1, 2, 4)...)
	output := strings.Join(strings.Fields(requireSuccess(t, listArguments(0, 4, 2, 3)...)), " ")
	requireContains(t, output, "1 Bank 4 0 0.00", "2 Bank 2 2 13.00 DE37040044", "3 Bank 3 1 0.07")
}

func TestOpeningAccountsHaveOneSpellingAndValidCheckDigits(t *testing.T) {
	t.Parallel()
	for row, expected := range map[string]string{"de89370400440532013000": "is listed twice", "DE88370400440532013000": "wrong check digits"} {
		accounts := writeTemporaryFile(t, "account,member,balance\nDE89370400440532013000,0,1\n"+row+",1,1\n")
		requireFailure(t, expected, "init", "--dir", t.TempDir(), "--accounts", accounts)
	}
}

func TestInitStoresTheSharedParameters(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	requireSuccess(t, "init", "--dir", directory, "--accounts", writeTemporaryFile(t, "account,member,balance\na,0,1\n"),
		"--currency", "JPY", "--bank-code", "GBNWBK=2", "--duplicate-window-days", "30", "--status-interval", "1s")
	content, err := os.ReadFile(filepath.Join(directory, config.ClusterFileName))
	require.NoError(t, err)
	requireContains(t, string(content),
		"currency_exponent = '0'", "bank_code_GBNWBK = '2'", "duplicate_window_days = '30'", "trial = 'false'", "base_timeout = '5s'")
}

func TestLedgerCommandsRefuseAClusterWithoutACurrency(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	requireFailure(t, "--trial", "init", "--dir", directory, "--currency", "", "--trial")
	requireSuccess(t, "init", "--dir", directory, "--currency", "")
	for _, command := range []string{"verify", "replica"} {
		requireFailure(t, "does not run the payment ledger", command, "--dir", config.GetReplicaPath(directory, 0))
	}
}

func TestLedgerCommandsRefuseTheDirectoryOfAnotherApplication(t *testing.T) {
	c := createCluster(t, 4)
	directory, err := config.LoadDirectory(config.GetReplicaPath(c.Directory, 0))
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(directory.GetDataPath(), 0o700))
	require.NoError(t, os.WriteFile(directory.GetApplicationMarkerPath(), nil, 0o600))
	for _, command := range [][]string{{"export", "payments"}, {"statement", "--date", "current"}, {"receipt", "get", "p"}, {"bench"}, {"gateway"}} {
		requireFailure(t, "does not run the payment ledger", append(command, "--dir", directory.Path)...)
	}
	requireFailure(t, "does not run the payment ledger", "bench", "--dir", c.Directory)
}
