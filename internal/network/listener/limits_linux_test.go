package listener

import (
	"syscall"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/protocoltest"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
)

func TestLimitsFollowTheCurrentMembers(t *testing.T) {
	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 700, Max: original.Max}))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) }()
	small, large := protocol.NewEpochs(fixture.NewCommittee(4)), protocol.NewEpochs(fixture.NewCommittee(31))

	grown := protocoltest.AppendEpoch(small, nil, func(next *protocol.Configuration) { next.Members = large.Latest().Members })
	require.Equal(t, GetLimits(grown), GetLimits(large))
	require.ErrorContains(t, CheckFileLimit(grown), "the open-file limit is 700, expected at least 808 for 31 members")

	shrunk := protocoltest.AppendEpoch(large, nil, func(next *protocol.Configuration) {
		for index := 4; index < len(next.Members); index++ {
			next.Members[index].Role = protocol.RoleRetired
		}
	})
	require.Equal(t, GetLimits(shrunk), GetLimits(small))
	require.NoError(t, CheckFileLimit(shrunk))
}
