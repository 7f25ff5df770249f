package tokenbucket

import (
	"testing"
	"time"
)

func TestOverdraftIsRepaidAtTheRateAndRefillStopsAtTheBurst(t *testing.T) {
	limit := Limit{Rate: 10, Burst: 5}
	var bucket Bucket
	if !bucket.TryTake(0, limit, 5) || bucket.TryTake(0, limit, 1) {
		t.Error("expected a new bucket to hold exactly its burst")
	}
	bucket.Take(0, limit, 20)
	if wait := bucket.GetWait(time.Second, limit); wait != time.Second {
		t.Errorf("wait is %s, expected 1s", wait)
	}
	if tokens := bucket.GetTokens(time.Hour, limit); tokens != 5 {
		t.Errorf("%v tokens after an hour, expected 5", tokens)
	}
	bucket.SetTokens(time.Hour, limit, 8)
	if tokens := bucket.GetTokens(2*time.Hour, limit); tokens != 8 {
		t.Errorf("%v tokens, expected the surplus to stay at 8", tokens)
	}
}
