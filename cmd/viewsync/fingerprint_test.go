package main

import (
	"path/filepath"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
)

func TestFingerprintShowsEveryMemberAndParameterThatItCovers(t *testing.T) {
	t.Parallel()
	printFingerprint := func(flags ...string) string {
		directory := filepath.Join(t.TempDir(), "cluster")
		requireSuccess(t, append([]string{"init", "--dir", directory, "--replicas", "4"}, flags...)...)
		return requireSuccess(t, "setup", "fingerprint", filepath.Join(directory, config.ClusterFileName))
	}
	require.Equal(t, strings.Contains(printFingerprint(), "participant"), false)
	output := printFingerprint("--participants", "2", "--base-timeout", "7s", "--checkpoint-blocks", "77")
	require.Equal(t, strings.Count(output, "(participant)"), 2)
	requireContains(t, output, "can never admit", "base_timeout 7s", "interval_blocks 77")
}
