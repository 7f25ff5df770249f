package simulation

import (
	"fmt"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func TestPeersReportTheirLostLinks(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		requireUnreachableVoters := func(expected string) {
			s.RunFor(2 * time.Second)
			var actual [][]int
			for _, peer := range s.GetStatus(0).Peers {
				actual = append(actual, peer.Claim.UnreachableVoters)
			}
			require.Equal(t, fmt.Sprint(actual), expected)
		}
		requireUnreachableVoters("[[] [] []]")
		s.SetCuts(func(from, to protocol.MemberID) bool { return max(from, to) == 3 && min(from, to) > 0 })
		requireUnreachableVoters("[[3] [3] [1 2]]")
		s.Heal()
		requireUnreachableVoters("[[] [] []]")
	})
}
