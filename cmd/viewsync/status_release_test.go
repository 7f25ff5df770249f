package main

import (
	"encoding/json"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
)

func TestDiskReplacementIsUnknownWithoutTheArchivedCopies(t *testing.T) {
	for history, expected := range map[string]error{
		`{"redundant": true}`: errArchiveUnreported,
		`{"redundant": true, "archived": {"redundant": true}}`: nil,
	} {
		status := &localcluster.Status{}
		require.NoError(t, json.Unmarshal([]byte(`{"history": `+history+`}`), status))
		report := statusReport{rows: []statusRow{{Status: status}}, observer: status}
		require.ErrorIs(t, report.checkHistoryCopies(), expected)
	}
}
