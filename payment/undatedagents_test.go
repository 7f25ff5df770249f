package payment

import (
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func FuzzUndatedAgentsHaveOneEncoding(f *testing.F) {
	f.Add(AppendQueryUndatedAgents(nil, 7))
	f.Add(EncodeUndatedAgents([]UndatedAgent{{Member: 2, LastSequence: 7}}))
	f.Add(AppendResult(nil, Result{Reason: ReasonMalformed}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if lastSequence, isValid := DecodeQueryUndatedAgents(data); isValid {
			require.DeepEqual(t, AppendQueryUndatedAgents(nil, lastSequence), data)
		}
		if agents, err := DecodeUndatedAgents(data); err == nil {
			require.DeepEqual(t, EncodeUndatedAgents(agents), data)
		}
	})
}
