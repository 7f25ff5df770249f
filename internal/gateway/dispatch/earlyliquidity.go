package dispatch

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/gateway/outgoingindex/reconcile"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/support/signedfile"
	"mirova.example/viewsync/payment"
)

const (
	earlyLiquidityFileName    = "early-liquidity"
	earlyLiquidityPageTimeout = 20 * time.Second
	// completeCursor follows the block that activates protocol version 4.
	completeCursor protocol.Sequence = math.MaxInt64
)

var errEarlyLiquidityComplete = errors.New("the scan has reached protocol version 4")

// EarlyLiquidityConfig is the configuration of an EarlyLiquidityIndex.
type EarlyLiquidityConfig struct {
	Client   *client.Client
	Identity outgoingindex.Identity
	// Directory holds the file of the index.
	Directory string
	// DeclaredIDs is the setting gateway.early_liquidity_ids. Unless it is nil, it replaces history.
	DeclaredIDs *[]string
	Logger      *slog.Logger
}

// earlyLiquidity holds the fundings and defundings of other members up to block cursor.
type earlyLiquidity struct {
	cursor  protocol.Sequence
	entries []query.Entry
}

// Code implements protocol.Codable.
func (e *earlyLiquidity) Code(c *protocol.Codec) {
	protocol.Uint64(c, &e.cursor)
	protocol.List(c, &e.entries, math.MaxInt32)
}

// EarlyLiquidityIndex finds the fundings and defundings that other agents saved under protocol versions 2 and 3, whose ledger
// forgot those that it rejected or evicted. It reads the blocks of those versions once, on demand, and keeps the result in a signed
// file. It is safe for concurrent use. See journal/bugs/w4-liquidity-across-agents.md.
type EarlyLiquidityIndex struct {
	config EarlyLiquidityConfig
	file   signedfile.File
	// slot guards the fields below. A request that waits for it can time out.
	slot    *semaphore.Weighted
	content earlyLiquidity
	// offsets maps the result of getCleanSubject to offsets in content.entries.
	offsets map[payment.Subject][]int
	// savedCursor and savedKey are those of file.
	savedCursor protocol.Sequence
	savedKey    ed25519.PrivateKey
}

// NewEarlyLiquidityIndex returns an index for all terms of one gateway. It ignores an invalid file, since history replaces that.
func NewEarlyLiquidityIndex(config EarlyLiquidityConfig) *EarlyLiquidityIndex {
	x := &EarlyLiquidityIndex{config: config, slot: semaphore.NewWeighted(1), offsets: map[payment.Subject][]int{}}
	x.file.Path = filepath.Join(config.Directory, earlyLiquidityFileName)
	x.file.Context = "viewsync early liquidity " + string(config.Identity.Cluster[:])
	key := config.Client.GetPrivateKey()
	var saved earlyLiquidity
	if encoded, isValid := x.file.Read(key); isValid && protocol.Decode(encoded, &saved) == nil {
		x.addPage(saved)
		x.savedCursor = saved.cursor
		x.savedKey = key
	}
	return x
}

// isNeeded reports whether the cluster began before protocol version 4.
func (x *EarlyLiquidityIndex) isNeeded() bool {
	return x.config.Client.GetEpochs().GetCommittee(0).Version < protocol.Version4
}

func getCleanSubject(subject payment.Subject) payment.Subject {
	subject.Text = payment.CleanPaymentID(subject.Text)
	return subject
}

// isDeclared reports whether the operator has listed the ID or UETR of row.
func (x *EarlyLiquidityIndex) isDeclared(row *Row) bool {
	return x.config.DeclaredIDs != nil && slices.ContainsFunc(row.subjects, func(subject payment.Subject) bool {
		cleanText := payment.CleanPaymentID(subject.Text)
		return slices.ContainsFunc(*x.config.DeclaredIDs, func(declared string) bool { return payment.CleanPaymentID(declared) == cleanText })
	})
}

// FindEarlyLiquidity returns the latest unexpired funding or defunding with subject that another agent saved before protocol
// version 4, or nil. It fails for an identifier that the operator has declared, whose position is unknown.
func (t *Term) FindEarlyLiquidity(ctx context.Context, subject payment.Subject) (*query.Entry, error) {
	row := &Row{subjects: []payment.Subject{subject}}
	if t.config.EarlyLiquidity.isDeclared(row) {
		return nil, errors.New("gateway.early_liquidity_ids lists this identifier as that of an earlier settlement agent; search an export for it")
	}
	entries, err := t.config.EarlyLiquidity.findEntries(ctx, t, row)
	if err != nil {
		return nil, fmt.Errorf("the identifier could not be compared with other agents' fundings and defundings of protocol versions 2 and 3: %w; "+
			"an export and the setting gateway.early_liquidity_ids can replace this comparison", err)
	}
	if len(entries) == 0 {
		return nil, nil
	}
	return &entries[len(entries)-1], nil
}

// findRecords returns the records of findEntries.
func (x *EarlyLiquidityIndex) findRecords(ctx context.Context, term *Term, row *Row) (records []*outgoingindex.Record, _ error) {
	entries, err := x.findEntries(ctx, term, row)
	for index := range entries {
		records = append(records, NewRecord(&entries[index]))
	}
	return records, err
}

// findEntries returns the unexpired transfers that have the ID or UETR of row. With declared IDs, it returns none.
func (x *EarlyLiquidityIndex) findEntries(ctx context.Context, term *Term, row *Row) (entries []query.Entry, _ error) {
	if !x.isNeeded() || x.config.DeclaredIDs != nil {
		return nil, nil
	}
	if err := x.slot.Acquire(ctx, 1); err != nil {
		return nil, fmt.Errorf("another request is reading them: %w", err)
	}
	defer x.slot.Release(1)
	defer x.saveFile()
	if err := x.readHistory(ctx, term.GetLatestSequence()); err != nil {
		return nil, err
	}
	for _, subject := range row.subjects {
		for _, offset := range x.offsets[getCleanSubject(subject)] {
			entry := x.content.entries[offset]
			if partition := GetPartition(NewRecord(&entry)); partition == 0 || partition >= term.GetCutoff() {
				entries = append(entries, entry)
			}
		}
	}
	return entries, nil
}

// readHistory keeps its progress after an error. Block head must exist.
func (x *EarlyLiquidityIndex) readHistory(ctx context.Context, head protocol.Sequence) error {
	after, last := reconcile.FindVersion2Blocks(x.config.Client.GetEpochs(), head)
	x.content.cursor = max(x.content.cursor, after)
	scan := query.Scan[earlyLiquidity]{Reader: x.config.Client.GetReader(), Timeout: earlyLiquidityPageTimeout, ConvertPage: x.selectTransfers}
	err := scan.Run(ctx, x.content.cursor+1, last, func(page earlyLiquidity) error {
		x.addPage(page)
		if page.cursor == completeCursor {
			return errEarlyLiquidityComplete
		}
		return nil
	})
	if err != nil && x.content.cursor != completeCursor {
		return fmt.Errorf("the gateway has read up to block %d of %d, and continues at each retry: %w", x.content.cursor, last, err)
	}
	return nil
}

func activatesVersion4(block protocol.ExecutedBlock) bool {
	change := block.Block.Change
	return change != nil && change.Next.Version >= protocol.Version4
}

// selectTransfers is listTransfers for the blocks before protocol version 4.
func (x *EarlyLiquidityIndex) selectTransfers(blocks []protocol.ExecutedBlock) (earlyLiquidity, error) {
	// The client may not know the epoch of version 4 yet.
	index := slices.IndexFunc(blocks, activatesVersion4)
	if index < 0 {
		return x.listTransfers(blocks)
	}
	page, err := x.listTransfers(blocks[:index+1])
	page.cursor = completeCursor
	return page, err
}

// listTransfers omits the member's own transfers, which its outbox holds, and those of members that were not the agent.
func (x *EarlyLiquidityIndex) listTransfers(blocks []protocol.ExecutedBlock) (earlyLiquidity, error) {
	page := earlyLiquidity{cursor: blocks[len(blocks)-1].Block.Sequence}
	entries, err := query.ListEntries(blocks)
	var instruction payment.Instruction
	for _, entry := range entries {
		_ = instruction.Interpret(entry.Instruction) // A malformed instruction has no Kind.
		if entry.Member == x.config.Identity.Member || instruction.Kind != payment.KindTransfer || !instruction.Purpose.IsLiquidity() {
			continue
		}
		result, err := payment.DecodeResult(entry.Result)
		if err == nil && result.IsRecorded() && result.Reason != payment.ReasonNotAuthorized {
			// The copies let the block be freed.
			entry.Instruction = bytes.Clone(entry.Instruction)
			entry.Result = bytes.Clone(entry.Result)
			page.entries = append(page.entries, entry)
		}
	}
	return page, err
}

func (x *EarlyLiquidityIndex) addPage(page earlyLiquidity) {
	for _, entry := range page.entries {
		for _, subject := range NewRow(entry.Instruction).subjects {
			subject = getCleanSubject(subject)
			x.offsets[subject] = append(x.offsets[subject], len(x.content.entries))
		}
		x.content.entries = append(x.content.entries, entry)
	}
	x.content.cursor = page.cursor
}

// saveFile writes the file if the cursor or the gateway key has changed. A failure costs only another read of history.
func (x *EarlyLiquidityIndex) saveFile() {
	key := x.config.Client.GetPrivateKey()
	if x.content.cursor == x.savedCursor && key.Equal(x.savedKey) {
		return
	}
	if err := x.file.Write(key, protocol.Encode(&x.content)); err != nil {
		x.config.Logger.Warn("gateway cannot save the fundings and defundings of protocol versions 2 and 3", "error", err)
		return
	}
	x.savedCursor = x.content.cursor
	x.savedKey = key
}
