package deploy

import (
	"os"
	"regexp"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestServiceRequiresTheDataMountButNotTheArchiveMount(t *testing.T) {
	unit, err := os.ReadFile("viewsync.service")
	require.NoError(t, err)
	require.Equal(t, regexp.MustCompile(`(?m)^RequiresMountsFor=.*/data/store`).Match(unit), true)
	require.Equal(t, string(regexp.MustCompile(`(?m)^(Requires|BindsTo).*archive.*`).Find(unit)), "")
}
