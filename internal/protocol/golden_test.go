package protocol

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

var shouldUpdateGolden = flag.Bool("update-golden", false, "rewrite the encodings of MaxVersion, which must not have been released")

// Each file pins the bytes, and thereby the hashes and signatures, of one protocol version. That of version 1
// was written by commit 446c0b1 and lists the values that a log of that version can hold.
func TestEncodingsMatchTheGoldenFiles(t *testing.T) {
	for version := Version1; version <= MaxVersion; version++ {
		var actual []string
		for _, message := range newTestMessagesOf(version) {
			actual = append(actual, fmt.Sprintf("%s %x\n", message.Kind(), Encode(message)))
		}
		path := fmt.Sprintf("testdata/version-%d.golden", version)
		if version == MaxVersion && *shouldUpdateGolden {
			require.NoError(t, os.WriteFile(path, []byte(strings.Join(actual, "")), 0o644))
		}
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		expected := slices.Collect(strings.Lines(string(content)))
		if len(expected) == 0 || version == MaxVersion && len(expected) != len(actual) {
			t.Errorf("%s has %d encodings, expected %d; see -update-golden", path, len(expected), len(actual))
		}
		for _, line := range expected {
			if !slices.Contains(actual, line) {
				t.Errorf("the encoding of %s differs from %s; see -update-golden", strings.Fields(line)[0], path)
			}
		}
	}
}
