package config

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

func TestDefaultTimersAreEqualUpTo100Voters(t *testing.T) {
	for _, replicaCount := range []int{4, 31, 64, 100} {
		timing := Protocol{}.applyDefaults(replicaCount)
		require.Equal(t, timing.BaseTimeout.Duration, 500*time.Millisecond)
		require.Equal(t, timing.StatusInterval.Duration, 100*time.Millisecond)
	}
}

// These parameters are part of the cluster's first epoch, on which its stored history builds.
func TestFormat1ClusterKeepsTheTimersOfEarlierReleases(t *testing.T) {
	for replicaCount, expected := range map[int]time.Duration{31: 100 * time.Millisecond, 100: 200 * time.Millisecond} {
		parameters := (&Cluster{FormatVersion: 1, Replicas: make([]Replica, replicaCount)}).GetParameters()
		require.Equal(t, parameters.StatusInterval, expected)
		require.Equal(t, parameters.BaseTimeout, 5*expected)
	}
}
