package repair

import (
	"errors"

	"mirova.example/viewsync/internal/core/sync/fetch"
	"mirova.example/viewsync/internal/protocol"
)

// typicalHeaderSize converts a response size to a number of headers.
const typicalHeaderSize = 512

// headerRepair fetches headers backwards along parent hashes.
type headerRepair struct {
	Config
	decided, uncommitted *fetch.Job
}

func (r *headerRepair) advance() {
	if !r.decided.IsRunning() {
		r.decided = r.fetchHeaders(r.Chain.FindMissingDecided)
	}
	if !r.uncommitted.IsRunning() {
		r.uncommitted = r.fetchHeaders(r.findMissingUncommitted)
	}
}

func (r *headerRepair) findMissingUncommitted() *protocol.HeaderRequest {
	if target, found := r.GetOrdering().GetPrepareTarget(); found {
		if _, _, missing := r.Chain.GetPath(target); missing != nil && missing.Sequence > r.Chain.GetDecidedID().Sequence {
			return missing
		}
	}
	return r.GetOrdering().FindMissingHighest()
}

// fetchHeaders starts a job for what findMissing returns now, or returns nil. Each new certificate can
// change that result, so the job gives way to another only after a refusal.
func (r *headerRepair) fetchHeaders(findMissing func() *protocol.HeaderRequest) *fetch.Job {
	missing := findMissing()
	if missing == nil {
		return nil
	}
	missing.Count = uint16(min(int(missing.Count), r.Scheduler.GetSerialRequestSize()/typicalHeaderSize))
	var isAnswered, isRefused bool
	job := &fetch.Job{
		Priority: fetch.PriorityLive, IsLikelyHolder: fetch.HasCommitted(missing.Sequence),
		NewRequest: func() (protocol.FetchMessage, int) {
			if current := findMissing(); isAnswered || current == nil || isRefused && current.Hash != missing.Hash {
				return nil, 0
			}
			return new(*missing), int(missing.Count) * typicalHeaderSize
		},
		HandleResponse: func(from protocol.MemberID, message protocol.FetchMessage, done func(fetch.Outcome)) {
			outcome := r.addHeaders(from, missing, message)
			isAnswered, isRefused = isAnswered || outcome.Size > 0, outcome.Size == 0
			done(outcome)
		},
	}
	r.Scheduler.StartJob(job)
	return job
}

func (r *headerRepair) addHeaders(from protocol.MemberID, request *protocol.HeaderRequest, message protocol.FetchMessage) fetch.Outcome {
	response, isExpected := message.(*protocol.HeaderResponse)
	if !isExpected || len(response.Headers) == 0 {
		return fetch.Outcome{}
	}
	expected, size := request.Hash, 0
	for _, header := range response.Headers {
		// The hash of sequence 0 is zero and covers no parent.
		if header.Hash != expected || header.Sequence == 0 {
			r.Verifier.Quarantine(from, errors.New("headers do not form the requested chain"))
			return fetch.Outcome{}
		}
		expected, size = header.Parent, size+fetch.EstimateHeaderSize(header)
	}
	r.Runtime.Mark("headers_fetched")
	r.Chain.AddAncestors(response.Headers)
	return fetch.Outcome{Size: size, IsPartial: len(response.Headers) < int(request.Count) && size < fetch.MaxResponseSize}
}
