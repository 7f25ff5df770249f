package byzantine

import "mirova.example/viewsync/internal/protocol"

// newFalseReplier has no hooks: the driver of the node sends the replies from ForgeReplies.
func newFalseReplier(*Replica) behavior { return behavior{} }

// IsForgingReplies reports whether clients should get ForgeReplies instead of the node's replies.
// It is safe for concurrent use.
func (b *Replica) IsForgingReplies() bool {
	isActive := b.activity["false-replies"]
	return isActive != nil && isActive.Load()
}

// ForgeReplies returns a false report of success for each request, without ordering it. Every Byzantine replica
// returns the same replies. It is safe for concurrent use.
func (b *Replica) ForgeReplies(requests []*protocol.Request) []protocol.Reply {
	b.recordAction("false-replies")
	replies := make([]protocol.Reply, len(requests))
	for index, request := range requests {
		reply := protocol.Reply{
			Key: request.Key, Session: request.Session, Number: request.Number, Digest: request.Digest,
			Status: protocol.ReplyExecuted, Sequence: 1,
		}
		if request.Kind == protocol.RequestExecute {
			for range request.InstructionCount {
				reply.Results = protocol.AppendItem(reply.Results, []byte{0})
			}
		}
		replies[index] = reply
	}
	return replies
}
