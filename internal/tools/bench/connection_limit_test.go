package bench

import "testing"

func TestEachShardHasItsOwnConnections(t *testing.T) {
	for _, c := range []struct {
		share                float64
		shardCount, expected int64
	}{
		{share: 0.29, shardCount: 1, expected: 2048},
		{share: 0.29, shardCount: 31, expected: 12_000},
		{share: 0.001, shardCount: 1, expected: 64},
		{share: 0.001, shardCount: 31, expected: 1984},
	} {
		sender := gatewaySender{share: c.share, shardCount: c.shardCount}
		if actual := sender.getConnectionLimit(); actual != c.expected {
			t.Errorf("share %v of %d shards has %d connections, expected %d", c.share, c.shardCount, actual, c.expected)
		}
	}
}
