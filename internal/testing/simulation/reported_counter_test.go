package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/require"
)

func TestOldDiskStoresTheCounterThatAPeerReported(t *testing.T) {
	runSchedule(t, Config{Size: 4}, func(s *Simulation) {
		const requestCount = 20
		saveRequests(s, 1, 1)
		backup := s.GetDisk(3).Clone()
		saveRequests(s, 1, requestCount)
		s.RunFor(time.Second)
		s.ReplaceDisk(3, backup)
		s.Start(3)
		s.RunFor(2 * time.Second)
		_, recovery, err := storage.OpenReadOnly(s.GetDisk(3).Clone(), s.processes[3].getStorageIdentity())
		require.NoError(t, err)
		var reported protocol.Counter
		_, err = groupcommit.LoadRegister(recovery, groupcommit.RegisterReportedCounter, &reported)
		require.NoError(t, err)
		require.Equal(t, reported.Index >= requestCount, true)
	})
}
