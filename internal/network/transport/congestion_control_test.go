package transport

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func TestMissingBBRIsReportedOnlyAfterARecentLoss(t *testing.T) {
	var monitor bbrMonitor
	monitor.recordLoss(time.Second, 1, 0, syscall.ENOENT)
	monitor.recordLoss(time.Second, 2, protocol.LossPercent, nil)
	require.NoError(t, monitor.checkRecentLoss(time.Second))

	monitor.recordLoss(time.Second, 3, 2*protocol.LossPercent, syscall.ENOENT)
	err := monitor.checkRecentLoss(time.Second + missingBBRReportTime)
	require.Equal(t, errors.Is(err, syscall.ENOENT), true)
	require.Equal(t, strings.HasPrefix(err.Error(), "2.0% of the packets to replica 3"), true)
	require.NoError(t, monitor.checkRecentLoss(2*time.Second+missingBBRReportTime))
}
