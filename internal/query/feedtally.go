package query

import (
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// maxFeedVotes is the number of a replica's latest digests that count.
	maxFeedVotes = 256
	// maxUnconfirmedFeedSize bounds the pages of one replica that wait for their confirmation.
	maxUnconfirmedFeedSize = 8 * MaxFeedPageSize
	// maxMissingFeedPages confirmed digests without a page make the reader ask another replica for pages.
	maxMissingFeedPages = 3
	// sourceGracePageCount digests do not count after that, because the subscription takes a round trip.
	sourceGracePageCount = 12
	// ownRecoveryPageCount pages that the member's own replica has sent in time, in a row, end that.
	ownRecoveryPageCount = 64
)

// feedCandidate is a digest that replicas have sent.
type feedCandidate struct {
	digest protocol.Hash
	// voterCount counts the voters among senders.
	senders    []protocol.MemberID
	voterCount int
	// page is nil, or the encoding that pageSender has sent.
	page       []byte
	pageSender *feedSender
	// confirmationNumber is 0 until f+1 voters have sent the digest.
	confirmationNumber int
	isDelivered        bool
}

// feedSender is what a feedTally holds of one replica.
type feedSender struct {
	// candidates holds its latest digests, oldest first.
	candidates []*feedCandidate
	pageBytes  int
}

// feedTally finds the pages whose digests f+1 voters of one committee have sent. It is not safe for concurrent use.
type feedTally struct {
	committee  *protocol.Committee
	own        protocol.MemberID
	candidates map[protocol.Hash]*feedCandidate
	senders    map[protocol.MemberID]*feedSender
	// confirmationCount numbers the confirmed digests. deliveredNumber is the highest such number whose page has arrived or is excused.
	confirmationCount, deliveredNumber int
	// pageSource is own, or the replica that is asked for pages beside it.
	pageSource   protocol.MemberID
	ownPageCount int
}

func newFeedTally(committee *protocol.Committee, own protocol.MemberID) *feedTally {
	return &feedTally{
		committee: committee, own: own, pageSource: own,
		candidates: map[protocol.Hash]*feedCandidate{}, senders: map[protocol.MemberID]*feedSender{},
	}
}

// addDigest records that replica has sent digest and, unless that is nil, page, whose hash digest is. It returns the page
// of digest if this call has both completed and confirmed it.
func (t *feedTally) addDigest(replica protocol.MemberID, digest protocol.Hash, page []byte) (confirmed []byte) {
	if t.senders[replica] == nil {
		t.senders[replica] = &feedSender{}
	}
	sender, current := t.senders[replica], t.candidates[digest]
	if current == nil {
		current = &feedCandidate{digest: digest}
		t.candidates[digest] = current
	}
	if page != nil && current.page == nil && !current.isDelivered {
		current.page = page
		current.pageSender = sender
		sender.pageBytes += len(page)
	}
	if !slices.Contains(current.senders, replica) {
		current.senders = append(current.senders, replica)
		sender.candidates = append(sender.candidates, current)
		if t.committee.IsVoter(replica) {
			current.voterCount++
		}
	}
	if current.confirmationNumber == 0 && current.voterCount >= t.committee.WeakQuorum() {
		t.confirmationCount++
		current.confirmationNumber = t.confirmationCount
		t.updatePageSource(current, replica)
	}
	if current.confirmationNumber > 0 && current.page != nil {
		t.deliveredNumber = max(t.deliveredNumber, current.confirmationNumber)
		current.isDelivered = true
		confirmed = current.takePage()
	}
	for len(sender.candidates) > maxFeedVotes || sender.pageBytes > maxUnconfirmedFeedSize {
		t.removeOldestDigest(replica)
	}
	return confirmed
}

func (c *feedCandidate) takePage() (page []byte) {
	page = c.page
	c.pageSender.pageBytes -= len(page)
	c.page = nil
	c.pageSender = nil
	return page
}

func (t *feedTally) removeOldestDigest(replica protocol.MemberID) {
	sender := t.senders[replica]
	oldest := sender.candidates[0]
	sender.candidates = sender.candidates[1:]
	oldest.senders = slices.DeleteFunc(oldest.senders, func(other protocol.MemberID) bool { return other == replica })
	if t.committee.IsVoter(replica) {
		oldest.voterCount--
	}
	if oldest.pageSender == sender {
		oldest.takePage()
	}
	if len(oldest.senders) == 0 {
		delete(t.candidates, oldest.digest)
	}
}

// updatePageSource takes each digest when lastVoter confirms it.
func (t *feedTally) updatePageSource(confirmed *feedCandidate, lastVoter protocol.MemberID) {
	t.ownPageCount++
	if confirmed.page == nil || !slices.Contains(confirmed.senders, t.own) {
		t.ownPageCount = 0
	}
	if t.ownPageCount >= ownRecoveryPageCount {
		t.pageSource = t.own
	}
	if confirmed.page != nil || t.confirmationCount-t.deliveredNumber < maxMissingFeedPages {
		return
	}
	t.deliveredNumber = t.confirmationCount + sourceGracePageCount
	// The sources take turns by number, so faulty ones cannot keep the choice among themselves by their timing alone.
	next := lastVoter
	for _, sender := range confirmed.senders {
		if sender != t.own && (next == t.own || sender-t.pageSource-1 < next-t.pageSource-1) {
			next = sender
		}
	}
	t.pageSource = next
}
