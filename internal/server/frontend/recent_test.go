package frontend

import (
	"testing"

	"mirova.example/viewsync/internal/protocol"
)

func TestRecentRepliesAreBoundedAndACopyIsASnapshot(t *testing.T) {
	var recent recentReplies
	addReply := func(number uint64, size int) { recent.addBlock([]protocol.Reply{{Number: number}}, size) }
	requireRange := func(r recentReplies, expectedFirst uint64, expectedCount int) {
		t.Helper()
		found := r.findReplies(sessionID{}, 0)
		if len(found) != expectedCount || len(found) > 0 && found[0].Number != expectedFirst {
			t.Fatalf("found %+v, expected %d replies from number %d", found, expectedCount, expectedFirst)
		}
	}
	for number := range uint64(recentBlockLimit + 10) {
		addReply(number, 1)
	}
	snapshot := recent
	addReply(1000, recentSizeLimit-1)
	requireRange(recent, recentBlockLimit+9, 2)
	addReply(1001, recentSizeLimit+1)
	requireRange(recent, 0, 0)
	addReply(1002, 1)
	requireRange(recent, 1002, 1)
	requireRange(snapshot, 10, recentBlockLimit)
}

func BenchmarkFindRecentReplies(b *testing.B) {
	var recent recentReplies
	for range recentBlockLimit {
		recent.addBlock(make([]protocol.Reply, 2), 1)
	}
	for b.Loop() {
		snapshot := recent
		snapshot.findReplies(sessionID{session: 1}, 0)
	}
}
