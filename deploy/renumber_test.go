package deploy

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestRenumberingBlocksTheAccountsOfAFormerMemberWithACurrentName(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("python3 is not installed")
	}
	page, err := os.ReadFile("../docs/operating/deployment.md")
	require.NoError(t, err)
	_, script, _ := strings.Cut(string(page), "```python\n")
	script, _, _ = strings.Cut(script, "```")
	const header = "account,member,balance,member_name,status\n"
	command := exec.CommandContext(t.Context(), "python3", "-c", script)
	command.Dir = t.TempDir()
	export := header + "former,1,5,Epsilon Bank,open\nclosed,1,0,Epsilon Bank,closed\ncurrent,4,7,Epsilon Bank,open\n"
	require.NoError(t, os.WriteFile(filepath.Join(command.Dir, "export.csv"), []byte(export), 0o600))
	require.NoError(t, command.Run())
	converted, err := os.ReadFile(filepath.Join(command.Dir, "accounts.csv"))
	require.NoError(t, err)
	require.Equal(t, strings.NewReplacer(`"`, "", "\r", "").Replace(string(converted)),
		header+"former,0,5,Alpha Bank,blocked\nclosed,0,0,Alpha Bank,closed\ncurrent,3,7,Epsilon Bank,open\n")
}
