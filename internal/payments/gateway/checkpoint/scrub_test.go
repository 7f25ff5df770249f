package checkpoint

import (
	"errors"
	"strings"
	"testing"

	"mirova.example/viewsync/internal/storage/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

func TestTruncatedOrAlteredObjectIsReportedAndUploadedAgain(t *testing.T) {
	objects, ledger, index := memoryfs.New(), &memoryLedger{}, newTestIndex(t).addRecords(t, 1000)
	var publishing, observing Monitor
	monitors := []*Monitor{&publishing, &observing}
	for _, monitor := range monitors {
		monitor.Publisher, monitor.DescribeGateway = *newPublisher(objects, ledger), func() Gateway { return Gateway{} }
	}
	requireRounds := func(expected error) {
		t.Helper()
		for _, monitor := range monitors {
			published, err := monitor.runRound(t.Context(), true)
			require.ErrorIs(t, err, expected)
			require.Equal(t, published != nil, expected == nil)
		}
	}
	require.NoError(t, publishing.publishIndex(t, index, true))
	for _, name := range objects.ListAll() {
		if !strings.HasSuffix(name, ".extent") {
			continue
		}
		for _, damage := range []func([]byte) []byte{
			func(data []byte) []byte { return data[:len(data)-1] },
			func(data []byte) []byte { data[0]++; return data },
			func(data []byte) []byte { data[len(data)-1]++; return data },
		} {
			requireRounds(nil)
			size, err := publishing.Objects.GetSize(t.Context(), name)
			data := make([]byte, size)
			require.NoError(t, errors.Join(err, publishing.Objects.ReadAt(t.Context(), name, data, 0)))
			require.NoError(t, publishing.Objects.Replace(t.Context(), name, damage(data)))
			requireRounds(errInvalid)
			require.ErrorIs(t, publishing.publishIndex(t, index, true), errInvalid)
			require.Equal(t, countRestoredRecords(t, objects, ledger), index.recordCount)
		}
	}
}
