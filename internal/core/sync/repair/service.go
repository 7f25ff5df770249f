package repair

import (
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/sync/fetch"
	"mirova.example/viewsync/internal/protocol"
)

// readsPerSend bytes that are read with their block but not sent count as one byte. A correct peer asks
// for a large block in parts.
const readsPerSend = 3

// service answers requests for headers and batches, from memory or from the log.
type service struct{ Config }

func (s *service) register() {
	fetch.Register(s.Server, fetch.Service[*protocol.HeaderRequest]{GetBudget: s.getHeaderBudget, Prepare: s.prepareHeaders})
	fetch.Register(s.Server, fetch.Service[*protocol.BatchRequest]{GetBudget: s.getBatchBudget, Prepare: s.prepareBatches})
}

func (s *service) getBudget(sequence protocol.Sequence) fetch.Budget {
	if sequence+environment.MaxPipelineDepth <= s.Chain.Tip().Sequence {
		return fetch.Budget{Class: fetch.ClassOldBlocks, Queue: environment.QueueBackground}
	}
	return fetch.Budget{Class: fetch.ClassNewBlocks, Queue: environment.QueueServe}
}

func (s *service) getHeaderBudget(request *protocol.HeaderRequest) fetch.Budget {
	budget := s.getBudget(request.Sequence)
	budget.Queue = environment.QueueServe
	return budget
}

func (s *service) getBatchBudget(request *protocol.BatchRequest) fetch.Budget {
	if len(request.Locations) == 0 {
		return s.getBudget(0)
	}
	return s.getBudget(request.Locations[0].Sequence)
}

func (s *service) prepareHeaders(_ protocol.MemberID, request *protocol.HeaderRequest) fetch.Reader {
	response := &protocol.HeaderResponse{}
	sequence, hash, cost, extensionSize := request.Sequence, request.Hash, 0, 0
	appendHeaders := func(getHeader func() *protocol.Block) {
		for sequence > 0 && len(response.Headers) < min(int(request.Count), protocol.MaxFetchItems) && cost < fetch.MaxResponseSize &&
			cost+extensionSize < fetch.MaxSerialRequestSize {
			header := getHeader()
			if header == nil || header.Hash != hash || header.Sequence != sequence {
				return
			}
			response.Headers = append(response.Headers, header)
			sequence, hash, cost = sequence-1, header.Parent, cost+fetch.EstimateHeaderSize(header)
			extensionSize += fetch.MeasureHeaderExtensions(header)
		}
	}
	appendHeaders(func() *protocol.Block { return s.Chain.GetHeader(hash) })
	return func() (protocol.FetchMessage, int) {
		appendHeaders(func() *protocol.Block {
			header, _ := s.Store.ReadHeader(sequence)
			return header
		})
		return response, cost + len(response.Headers)*fetch.ReadCost/8
	}
}

func (s *service) prepareBatches(_ protocol.MemberID, request *protocol.BatchRequest) fetch.Reader {
	held := make([]*protocol.Batch, len(request.Locations))
	for index, location := range request.Locations {
		held[index] = s.Chain.FindBatch(location)
	}
	return func() (protocol.FetchMessage, int) {
		response := &protocol.BatchResponse{}
		var stored [][]byte
		var storedSequence protocol.Sequence
		size, readSize := 0, 0
		for index, location := range request.Locations {
			if size >= fetch.MaxResponseSize || readSize >= 2*protocol.MaxBlockWeight {
				break
			}
			batch := held[index]
			if batch == nil && location.Sequence != storedSequence {
				stored, _ = s.Store.ReadBatches(location.Sequence)
				storedSequence, readSize = location.Sequence, readSize+fetch.ReadCost
				for _, encoded := range stored {
					readSize += len(encoded)
				}
			}
			if batch == nil && int(location.Index) < len(stored) {
				batch = &protocol.Batch{Encoded: stored[location.Index]}
			}
			if batch != nil {
				response.Batches, size = append(response.Batches, batch), size+len(batch.Encoded)
			}
		}
		return response, max(size, readSize/readsPerSend)
	}
}
