package listener

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestDescriptorTableGrowsUpToTheFileLimit(t *testing.T) {
	const descriptorCount = 1 << 15
	GrowDescriptorTable(descriptorCount)
	fileLimit := getOpenFileLimit()
	status, err := os.ReadFile("/proc/self/status")
	require.NoError(t, err)
	actual, err := strconv.Atoi(string(regexp.MustCompile(`FDSize:\s*(\d+)`).FindSubmatch(status)[1]))
	if expected := min(descriptorCount, fileLimit); err != nil || actual < expected {
		t.Errorf("the table has %d descriptors (%v), expected at least %d", actual, err, expected)
	}
}
