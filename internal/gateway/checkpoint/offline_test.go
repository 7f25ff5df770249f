package checkpoint

import (
	"context"
	"errors"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func TestReadThatAnOutageHasEndedNamesNoOfflineBlock(t *testing.T) {
	errUnreachable := errors.New("no replica answered")
	type search struct {
		own, predecessor protocol.Sequence
		err              error
	}
	for name, test := range map[string]struct {
		searches []search
		expected protocol.Sequence
	}{
		"short outage":              {[]search{{own: 7}, {}}, 0},
		"outage of a successor":     {[]search{{predecessor: 7}, {}}, 0},
		"long outage":               {[]search{{own: 7}, {err: errUnreachable}}, 0},
		"offline block":             {[]search{{own: 7}, {own: 7}}, 7},
		"offline predecessor block": {[]search{{predecessor: 7}, {predecessor: 7}}, 7},
	} {
		t.Run(name, func(t *testing.T) {
			index := -1
			monitor := &Monitor{
				DescribeGateway:  func() Gateway { return Gateway{} },
				FindOfflineBlock: func(context.Context) protocol.Sequence { return test.searches[index].own },
				FindOfflinePredecessorBlock: func(context.Context) (protocol.Sequence, error) {
					index++
					return test.searches[index].predecessor, test.searches[index].err
				},
			}
			require.Equal(t, monitor.probeHistory(t.Context()), test.searches[1].err)
			require.Equal(t, monitor.EstimateDiskLoss().OfflineSequence, test.expected)
			require.Equal(t, monitor.checkOfflineHistory() != nil, test.expected != 0)
			// A gateway that could not tell does not vouch for its recovery.
			require.Equal(t, monitor.CheckRecovery() == nil, test.expected == 0 && test.searches[1].err == nil)
		})
	}
}
