package network

import (
	"errors"
	"os"
	"os/exec"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

// EnterTestNamespace reports whether the test runs in a namespace. If not, it has run the test again in one.
func EnterTestNamespace(t *testing.T) bool {
	if IsInNamespace() {
		require.NoError(t, EnableLoopback(t.Context()))
		return true
	}
	if _, err := exec.LookPath("nft"); err != nil {
		t.Skip(err)
	}
	exitCode, err := RunInNamespace(t.Context(), []string{"-test.run=^" + t.Name() + "$"})
	if errors.Is(err, os.ErrPermission) {
		t.Skip(err)
	}
	if exitCode != 0 || err != nil {
		t.Fatalf("the test in the namespace ended with exit code %d, error %v", exitCode, err)
	}
	return false
}
