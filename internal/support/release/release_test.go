package release

import (
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestOnlyATaggedBuildHasAReleaseNumber(t *testing.T) {
	for moduleVersion, expected := range map[string]string{
		"v0.5.0":                             "v0.5.0",
		"v0.5.0+dirty":                       "v0.5.0+dirty",
		"v0.0.0-20270110080000-0123456789ab": next + "-dev.20270110080000-0123456789ab",
		"v0.4.1-0.20270110080000-0123456789ab+dirty": next + "-dev.20270110080000-0123456789ab+dirty",
		"(devel)": next + "-dev",
		"":        next + "-dev",
	} {
		require.Equal(t, formatName(moduleVersion), expected)
	}
}
