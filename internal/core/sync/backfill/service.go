package backfill

import (
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/sync/fetch"
	"mirova.example/viewsync/internal/protocol"
)

// hashedPerSent bytes of results that are hashed for a link count as one byte sent.
const hashedPerSent = 4

// service answers requests for history, from the log or the archive.
type service struct {
	Config
	copies *copyCounter
}

func (s *service) register() {
	fetch.Register(s.Server, fetch.Service[*protocol.HistoryRequest]{GetBudget: s.getBudget, Prepare: s.prepareHistory})
}

func (s *service) isOnlyArchived(sequence protocol.Sequence) bool {
	return s.copies.listArchived().Contains(sequence) && !s.Store.ListStoredRanges().Contains(sequence)
}

func (s *service) getBudget(request *protocol.HistoryRequest) fetch.Budget {
	budget := fetch.Budget{Class: fetch.ClassHistory, Queue: environment.QueueBackground}
	if s.isOnlyArchived(request.Last) {
		budget.Queue = environment.QueueServe
	}
	return budget
}

func (s *service) prepareHistory(_ protocol.MemberID, request *protocol.HistoryRequest) fetch.Reader {
	readBlock := func(sequence protocol.Sequence) (protocol.ExecutedBlock, error) {
		return s.readStoredBlock(sequence, request.Content)
	}
	if s.isOnlyArchived(request.Last) {
		readBlock = s.Archive.ReadExecutedBlock
	}
	return func() (protocol.FetchMessage, int) {
		response, size, unsentSize, extensionSize := &protocol.HistoryResponse{}, 0, 0, 0
		for sequence := request.Last; hasRoom(request, sequence, size) && unsentSize < hashedPerSent*fetch.MaxResponseSize; sequence-- {
			block, err := readBlock(sequence)
			if err != nil || size+extensionSize >= fetch.MaxSerialRequestSize {
				break
			}
			extensionSize += fetch.MeasureHeaderExtensions(block.Block)
			if request.Content != protocol.HistoryLinks {
				response.Blocks, size = append(response.Blocks, block), size+getBlockSize(&block)
				continue
			}
			link := protocol.NewHistoryLink(block.Block, block.Results)
			response.Links, size = append(response.Links, link), size+getLinkSize(&link)
			if unsentSize += len(block.Results.Data); len(block.Batches) > 0 {
				unsentSize += int(block.Block.PayloadSize())
			}
		}
		return response, size + unsentSize/hashedPerSent
	}
}

// readStoredBlock reads the parts that content needs. Its batches are not decoded.
func (s *service) readStoredBlock(sequence protocol.Sequence, content protocol.HistoryContent) (block protocol.ExecutedBlock, err error) {
	if block.Block, err = s.Store.ReadHeader(sequence); err != nil {
		return block, err
	}
	if content != protocol.HistoryLinks {
		encodedBatches, err := s.Store.ReadBatches(sequence)
		if err != nil {
			return block, err
		}
		for _, encoded := range encodedBatches {
			block.Batches = append(block.Batches, &protocol.Batch{Encoded: encoded})
		}
	}
	if content != protocol.HistoryBlocks {
		block.Results, err = s.Store.ReadResults(sequence)
	}
	return block, err
}
