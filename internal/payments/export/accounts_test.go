package export

import (
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func TestAccountOfAnEarlierBuildIsNotExportedAsOpen(t *testing.T) {
	exporter := &Exporter{MemberNames: []string{"Bank"}}
	rows, err := exporter.formatAccounts([][]byte{protocol.Encode(&accountRecord{id: []byte("a"), balance: 256})})
	require.NoError(t, err)
	require.Equal(t, string(rows), "a,0,256,Bank,unknown\n")
}
