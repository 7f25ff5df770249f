package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"mirova.example/viewsync/application"
	"mirova.example/viewsync/payment"
)

// A genesis file is genesisMagic, then the chunks of a snapshot, each after its
// size (4 bytes, little-endian). The first chunk holds the format version.
// If any account is not open, the file begins with statusMagic instead, which has the same length, and its
// last chunk holds the statuses as a state does. That chunk may have any size.
const (
	genesisMagic    = "viewsync genesis\n"
	statusMagic     = "viewsync genesis2"
	chunkPrefixSize = 4
)

// LoadGenesis implements application.Application.
func (ledger *Ledger) LoadGenesis() error {
	config := ledger.config
	if config.MemberCount < 1 || config.MemberCount > maxMemberCount || config.AccountCount < 0 || config.AccountCount > MaxGenesisAccounts {
		return fmt.Errorf("genesis has %d members and %d accounts, expected 1 to %d members and at most %d accounts",
			config.MemberCount, config.AccountCount, maxMemberCount, MaxGenesisAccounts)
	}
	if config.OpenGenesis == nil {
		return ledger.Restore(generatedSource{config})
	}
	file, err := config.OpenGenesis()
	if err != nil {
		return err
	}
	defer file.Close()
	if err := ledger.readGenesis(file); err != nil {
		return fmt.Errorf("genesis file %s: %w", file.Name(), err)
	}
	return nil
}

func (ledger *Ledger) readGenesis(file io.ReaderAt) error {
	magic := make([]byte, len(genesisMagic))
	if _, err := file.ReadAt(magic, 0); err != nil || string(magic) != genesisMagic && string(magic) != statusMagic {
		return errors.New("not a viewsync genesis file")
	}
	chunks, err := listFileChunks(file, int64(len(magic)))
	if err != nil {
		return err
	}
	tableChunks := chunks
	if string(magic) == statusMagic && len(chunks) > 0 {
		tableChunks = chunks[:len(chunks)-1]
	}
	for index, chunk := range tableChunks {
		if chunk.Size() > application.MaxChunkSize {
			return fmt.Errorf("chunk %d has %d bytes, expected at most %d", index, chunk.Size(), application.MaxChunkSize)
		}
	}
	if err := ledger.Restore(tableChunks); err != nil || len(tableChunks) == len(chunks) {
		return err
	}
	var decoder stateDecoder
	decoder.data, decoder.err = io.ReadAll(chunks[len(tableChunks)])
	decoder.decodeStatuses(&ledger.openingStatuses, ledger.table.accountCount)
	return decoder.err
}

func listFileChunks(file io.ReaderAt, offset int64) (chunks fileSource, _ error) {
	for {
		var size uint32
		if err := binary.Read(io.NewSectionReader(file, offset, chunkPrefixSize), binary.LittleEndian, &size); errors.Is(err, io.EOF) {
			return chunks, nil
		} else if err != nil {
			return nil, err
		}
		chunks = append(chunks, io.NewSectionReader(file, offset+chunkPrefixSize, int64(size)))
		offset += chunkPrefixSize + int64(size)
	}
}

// fileSource is an application.Source whose chunks are sections of a file.
type fileSource []*io.SectionReader

func (chunks fileSource) ChunkCount() int { return len(chunks) }

func (fileSource) IsChunkUnchanged(int) bool { return false }

func (chunks fileSource) AppendChunk(buffer []byte, chunkIndex int) ([]byte, error) {
	size := int(chunks[chunkIndex].Size())
	buffer = slices.Grow(buffer, size)
	if readSize, err := chunks[chunkIndex].ReadAt(buffer[len(buffer):][:size], 0); readSize < size {
		return nil, fmt.Errorf("chunk %d ends after %d of %d bytes: %w", chunkIndex, readSize, size, err)
	}
	return buffer[:len(buffer)+size], nil
}

// generatedGroupSize IDs are generated at once. It divides recordsPerPage.
const generatedGroupSize = 512

// generatedSource is an application.Source that computes the generated accounts.
type generatedSource struct{ Config }

func (source generatedSource) ChunkCount() int { return countChunks(source.AccountCount) }

func (generatedSource) IsChunkUnchanged(int) bool { return false }

func (source generatedSource) AppendChunk(buffer []byte, chunkIndex int) ([]byte, error) {
	if chunkIndex == 0 {
		return appendHeader(buffer, tableFormat, source.AccountCount, make([]uint32, source.MemberCount)), nil
	}
	generator := payment.AccountGenerator{MemberCount: source.MemberCount, IsRealistic: source.HasRealisticAccounts}
	page, isBalancePage := locateChunk(chunkIndex)
	if isBalancePage {
		for offset := range countPageAccounts(source.AccountCount, balancesPerPage, page) {
			buffer = binary.LittleEndian.AppendUint64(buffer, uint64(generator.GetBalance(page*balancesPerPage+offset)))
		}
		return buffer, nil
	}
	var ids [generatedGroupSize]payment.PaddedAccountID
	for first := page * recordsPerPage; first < min((page+1)*recordsPerPage, source.AccountCount); first += len(ids) {
		group, start := ids[:min(len(ids), source.AccountCount-first)], len(buffer)
		generator.GenerateIDs(group, first)
		buffer = slices.Grow(buffer, len(group)*recordSize)[:start+len(group)*recordSize]
		for offset := range group {
			(*record)(buffer[start+offset*recordSize:]).setAccount(&group[offset], payment.GetGeneratedOwner(first+offset, source.MemberCount))
		}
	}
	return buffer, nil
}
