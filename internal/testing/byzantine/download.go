package byzantine

import (
	"math"
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const (
	downloadState   = "download-state"
	downloadHistory = "download-history"
	// downloadInterval is long enough that the requests themselves cost a server nothing.
	downloadInterval = time.Second / 60
	// downloadChunkCount is the number of chunks that one request names.
	downloadChunkCount = 64
)

// IsDownloadBehavior reports whether a behavior only sends valid requests for data, which use the uplinks of their servers.
func IsDownloadBehavior(name string) bool { return name == downloadState || name == downloadHistory }

// ListDownloadKinds returns the values of Rule.Kinds with which ActionFlood only asks for state or history.
func ListDownloadKinds() []string {
	return []string{protocol.KindChunkRequest.String(), protocol.KindHistoryRequest.String()}
}

// IsDownload reports whether the rule only sends valid requests for state or history.
func (r *Rule) IsDownload() bool {
	return IsDownloadBehavior(r.Action) || r.Action == ActionFlood && slices.Contains(ListDownloadKinds(), r.Kinds)
}

// downloadTarget is the snapshot that correct replicas are most likely to hold.
type downloadTarget struct {
	checkpoint protocol.Checkpoint
}

// observeMessage takes a message of a correct replica.
func (d *downloadTarget) observeMessage(message protocol.Message) {
	if vote, ok := message.(*protocol.CheckpointVote); ok && !vote.IsTransient && vote.Checkpoint.Sequence > d.checkpoint.Sequence {
		d.checkpoint = vote.Checkpoint
	}
}

// newRequest returns a valid request of kind with a large response, or nil if kind asks for neither state nor history.
func (d *downloadTarget) newRequest(b *Replica, kind protocol.Kind) protocol.Message {
	switch kind {
	case protocol.KindChunkRequest:
		request := &protocol.ChunkRequest{Root: d.checkpoint.Root, Chunks: make([]protocol.ChunkSelector, downloadChunkCount)}
		for index := range request.Chunks {
			request.Chunks[index].Index = uint32(index)
		}
		return request
	case protocol.KindHistoryRequest:
		return &protocol.HistoryRequest{First: 1, Last: b.status.LastExecuted, SizeLimit: math.MaxUint32}
	default:
		return nil
	}
}

// newDownloader returns the constructor of a behavior that keeps sending every correct replica requests of kind.
func newDownloader(kind protocol.Kind) func(*Replica) behavior {
	return func(b *Replica) behavior {
		var target downloadTarget
		sendRequest := func() { b.Environment.Broadcast(target.newRequest(b, kind), b.config.Colluders...) }
		return behavior{
			start: func() { b.repeatEvery(max(downloadInterval, b.getMessageInterval()), sendRequest) },
			accept: func(from protocol.MemberID, message protocol.Message) bool {
				if b.isCorrect(from) {
					target.observeMessage(message)
				}
				return true
			},
		}
	}
}
