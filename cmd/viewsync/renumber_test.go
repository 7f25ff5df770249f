package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

// loadRenumberingScript returns a function that runs the script of docs/operating/deployment.md on an export, and returns
// the directory of its files. members, unless it is empty, replaces the script's own.
func loadRenumberingScript(t *testing.T, members string) func(export string) (directory string) {
	interpreter, err := exec.LookPath("python3")
	if err != nil {
		t.Skip("the script of docs/operating/deployment.md needs python3:", err)
	}
	manual, err := os.ReadFile("../../docs/operating/deployment.md")
	require.NoError(t, err)
	script := regexp.MustCompile("(?s)## Renumber exported accounts.*?```python\n(.*?)```").FindStringSubmatch(string(manual))[1]
	if members != "" {
		script = regexp.MustCompile(`(?m)^members = .*`).ReplaceAllLiteralString(script, "members = "+members)
	}
	return func(export string) string {
		command := exec.CommandContext(t.Context(), interpreter, "-c", script)
		command.Dir, command.Stderr = t.TempDir(), t.Output()
		require.NoError(t, os.WriteFile(filepath.Join(command.Dir, "export.csv"), []byte(export), 0o600))
		require.NoError(t, command.Run())
		return command.Dir
	}
}

func TestDocumentedScriptRenumbersAnExportAfterARemoval(t *testing.T) {
	t.Parallel()
	root := loadRenumberingScript(t, "")("account,member,balance,member_name,status\r\nA,0,100,Alpha Bank,open\r\n" +
		"B1,1,20,Beta Bank,open\r\nB2,1,0,Beta Bank,closed\r\nG,2,300,Gamma Bank,open\r\nD,3,400,Delta Bank,blocked\r\nE,4,500,Epsilon Bank,open\r\n")
	exportPath, accountsPath := filepath.Join(root, "export.csv"), filepath.Join(root, "accounts.csv")
	arguments := []string{"setup", "assemble", "--output", filepath.Join(root, "cluster.toml")}
	for id, name := range []string{"Alpha Bank", "Gamma Bank", "Delta Bank", "Epsilon Bank"} {
		directory := filepath.Join(root, name)
		requireSuccess(t, "setup", "keys", "--dir", directory, "--name", name, "--host", fmt.Sprintf("bank-%d.example", id))
		arguments = append(arguments, filepath.Join(directory, "descriptor.toml"))
	}
	requireFailure(t, `"Beta Bank" is not a member`, append(arguments, "--accounts", exportPath)...)

	converted, err := os.ReadFile(accountsPath)
	require.NoError(t, err)
	requireContains(t, strings.ReplaceAll(string(converted), `"`, ""), "B1,0,20,Alpha Bank,blocked", "B2,0,0,Alpha Bank,closed", "D,2,400,Delta Bank,blocked")
	output := strings.Join(strings.Fields(requireSuccess(t, append(arguments, "--accounts", accountsPath)...)), " ")
	requireContains(t, output, "0 Alpha Bank 3 1.20", "1 Gamma Bank 1 3.00", "2 Delta Bank 1 4.00", "3 Epsilon Bank 1 5.00")
}
