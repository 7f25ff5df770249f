package frontend

import (
	"mirova.example/viewsync/internal/protocol"
)

// The replies kept for late subscribers are bounded in encoded size and in blocks.
const (
	recentSizeLimit  = 2 << 20
	recentBlockLimit = 256
)

type recentBlock struct {
	replies []protocol.Reply
	size    int
	next    *recentBlock
}

// recentReplies lists the replies of the latest blocks, oldest first. A copy is a snapshot that needs no
// lock, because adding a block changes only the link after the newest one, which the copy never reads.
type recentReplies struct {
	oldest, newest *recentBlock
	blockCount     int
	size           int
}

func (r *recentReplies) addBlock(replies []protocol.Reply, size int) {
	block := &recentBlock{replies: replies, size: size}
	if r.blockCount == 0 {
		r.oldest = block
	} else {
		r.newest.next = block
	}
	r.newest, r.blockCount, r.size = block, r.blockCount+1, r.size+size
	for r.size > recentSizeLimit || r.blockCount > recentBlockLimit {
		r.oldest, r.blockCount, r.size = r.oldest.next, r.blockCount-1, r.size-r.oldest.size
	}
}

// findReplies returns the replies of a session from firstNumber.
func (r *recentReplies) findReplies(id sessionID, firstNumber uint64) (found []protocol.Reply) {
	for block := r.oldest; block != nil; block = block.next {
		for index := range block.replies {
			if reply := &block.replies[index]; reply.Session == id.session && reply.Key == id.key && reply.Number >= firstNumber {
				found = append(found, *reply)
			}
		}
		if block == r.newest {
			break
		}
	}
	return found
}
